#pragma once

#include <string>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// What a thread that is asleep waits for. docs/profiling.md lists the answers.
std::string cause_of_wait(Thread& thread);

}  // namespace simclock::kernel
