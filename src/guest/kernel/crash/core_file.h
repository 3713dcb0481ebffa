#pragma once

#include <csignal>

#include "guest/kernel/files/storage/contents.h"

namespace simclock::kernel {

class Process;

// Writes a process as an ELF core file, in the form that Linux gives it. `first_tid` is the thread that a debugger
// shows first, and `signal` what it says the process died of, or 0. It works whether or not the process has the turn.
void write_core_file(Process& process, int first_tid, int signal, Contents& file);

}  // namespace simclock::kernel
