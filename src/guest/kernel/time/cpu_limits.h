#pragma once

namespace simclock::kernel {

class Process;

// Enforces RLIMIT_CPU and RLIMIT_RTTIME. For a process whose limits are new, or have changed.
void watch_cpu_limits(Process& process);

}  // namespace simclock::kernel
