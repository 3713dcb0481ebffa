#pragma once

#include "base/time.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {

// The seam between the kernel and a CPU model. A model has `Burst run(Thread&)`, which runs the thread's code at
// once, from the present instant until it stops. Clock reads on the way are answered from the ClockPage.
struct Burst {
  machine::Stop stop;
  Duration computed{};  // Since the last read that was answered, or the start. `cpu.speed` has been applied.
};

// Makes a read stop the thread if it would answer with `first` or later, unless it is one that is being repeated.
inline void stop_clock_reads_from(machine::ClockPage& clock, Instant now, Instant first) {
  clock.limit = std::min(clock.limit, std::max(std::max(clock.now, to_ns(now)) + 1, to_ns(first)));
}

inline void stop_next_clock_read(machine::ClockPage& clock, Instant now) { stop_clock_reads_from(clock, now, now); }

}  // namespace simclock::kernel
