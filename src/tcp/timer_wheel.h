#pragma once

// When Linux's timers fire. They count whole ticks, and wait for the end of a step that grows with the wait.

#include "base/time.h"

namespace simclock::tcp {

// A probe that is due in 2.2 ms leaves after 3 to 4, which decides how long a small incast takes. Waits of over half a
// second stay exact: their steps depend on when a machine booted, and change nothing by more than an eighth.
constexpr Instant on_timer_wheel(Instant now, Instant due) {
  using Tick = std::chrono::milliseconds;
  using EightTicks = std::chrono::duration<int64_t, std::ratio<8, 1000>>;
  const Tick wait = std::max(std::chrono::ceil<Tick>(due - now), 1ms);
  const auto expires = std::chrono::floor<Tick>(now) + wait;
  return wait < 63ms ? expires + 1ms : wait < 504ms ? std::chrono::floor<EightTicks>(expires) + EightTicks{1} : due;
}

// For a wait of minutes. Ticks count from -300 s at boot, and a guest begins with 100 s of uptime.
constexpr Instant next_slow_step(Instant due) {
  using Step = std::chrono::duration<int64_t, std::ratio<4096, 1000>>;
  constexpr Duration kTickZero = 200s;
  return std::chrono::ceil<Step>(due - kTickZero) + kTickZero;
}

}  // namespace simclock::tcp
