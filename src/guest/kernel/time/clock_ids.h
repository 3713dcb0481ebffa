#pragma once

// The clocks that a program can name, CPU clocks included.

#include "base/result.h"
#include "base/time.h"

namespace simclock::kernel {

class Kernel;
class Thread;

constexpr bool is_cpu_clock(int clock) { return clock < 0; }

// Checks a clock id, and turns "my own CPU time" into an id that names the thread or process. The functions below take
// what this returns.
Result<int> resolve_clock(Thread& caller, int clock);

// The same for a clock to sleep on or set a timer by, which the raw and coarse ones are not.
Result<int> resolve_clock_for_waiting(Thread& caller, int clock);

// The time that the caller's process has spent in its own code.
int user_time_clock(Thread& caller);

// Fails if the clock's thread or process has gone.
Result<Duration> read_clock(Kernel& kernel, int clock);

// When to look next whether the clock has reached `reading`. That is the very instant, except for a CPU clock.
Instant next_look_at_clock(Kernel& kernel, int clock, Duration reading);

}  // namespace simclock::kernel
