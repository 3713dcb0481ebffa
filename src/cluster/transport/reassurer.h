#pragma once

#include <mutex>
#include <thread>

#include "cluster/transport/channel.h"

namespace simclock::cluster {

// An agent may have large files to read. One that takes longer than this has hung in a way that it cannot see.
inline constexpr Duration kTimeToAnswer = 60s;

Duration time_between_reassurances(Duration patience);

// Keeps a caller waiting while its answer is being worked out. So the caller needs little patience, and soon notices an
// agent that has been paused. While one exists, leave the channel alone.
class Reassurer {
 public:
  // `patience` is the caller's. `is_well` is asked at least ten times a second, on another thread.
  Reassurer(
      Channel& channel, Duration patience, std::function<bool()> is_well = [] { return true; });

  // The answer may then take as long again.
  void note_progress();

 private:
  Channel& channel_;
  std::mutex mutex_;
  WallTime sent_at_ = WallClock::now();
  std::jthread thread_;
};

}  // namespace simclock::cluster
