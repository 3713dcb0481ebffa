#pragma once

#include <mutex>
#include <thread>

#include "cluster/transport/channel.h"

namespace simclock::cluster {

// Keeps a caller waiting while its answer is being worked out. So the caller needs little patience, and soon notices an
// agent that has been paused. While one exists, use the channel only through it.
class Reassurer {
 public:
  // `patience` is the caller's. `is_well` is asked at least ten times a second, on another thread.
  Reassurer(
      Channel& channel, Duration patience, std::function<bool()> is_well = [] { return true; });

  // Sends part of the answer.
  void send_and_wait(ByteView message);
  // The answer may then take as long again.
  void note_progress();

 private:
  Channel& channel_;
  std::mutex mutex_;
  WallTime sent_at_ = WallClock::now();
  std::jthread thread_;
};

}  // namespace simclock::cluster
