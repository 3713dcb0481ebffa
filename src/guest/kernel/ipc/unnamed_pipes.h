#pragma once

#include <memory>

namespace simclock::kernel {

class Fifo;
class Process;

std::shared_ptr<Fifo> new_pipe_node(Process& owner);
// Makes its standard input a pipe that stays empty and open.
void give_silent_input(Process& process);

}  // namespace simclock::kernel
