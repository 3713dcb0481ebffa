#pragma once

#include <chrono>
#include <cstdint>

namespace simclock {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Simulated time, counted from the start of the run. It has no now(): only the simulator knows the time.
struct VirtualClock {
  using duration = Duration;
};
using Instant = std::chrono::time_point<VirtualClock, Duration>;

using WallClock = std::chrono::steady_clock;
using WallTime = WallClock::time_point;

constexpr Instant at_ns(int64_t nanoseconds) { return Instant{Duration{nanoseconds}}; }
constexpr int64_t to_ns(Instant instant) { return instant.time_since_epoch().count(); }
constexpr double in_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

inline constexpr Instant kStart{};
// 73 years: beyond any run, yet far enough from the type's limit that sums of such values do not overflow.
inline constexpr Duration kForever{int64_t{1} << 61};
inline constexpr Instant kNever{kForever};

}  // namespace simclock
