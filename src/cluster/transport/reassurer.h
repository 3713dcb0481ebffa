#pragma once

#include <atomic>
#include <thread>

#include "base/progress.h"
#include "cluster/transport/channel.h"

namespace simclock::cluster {

// Work that finishes no step for this long has hung in a way that the agent cannot see.
inline constexpr Duration kTimeToAnswer = 60s;

// Keeps a caller waiting while its answer is being worked out by the thread that made this, however long that takes.
// So the caller needs little patience, and soon notices an agent that has been paused. While one exists, leave the
// channel alone.
class Reassurer {
 public:
  // `patience` is the caller's. `is_well` is asked at least ten times a second, on another thread.
  Reassurer(
      Channel& channel, Duration patience, std::function<bool()> is_well = [] { return true; });

 private:
  std::atomic<WallTime> progressed_at_ = WallClock::now();
  ProgressWatch watch_{[this] { progressed_at_ = WallClock::now(); }};
  std::jthread thread_;
};

}  // namespace simclock::cluster
