#pragma once

#include <algorithm>

#include "base/time.h"

namespace simclock::engine {

// Whether progress is worth a message to every host. Among dozens of hosts that takes longer than the workers need for
// a lookahead, and whatever they achieve meanwhile must queue behind it.
class Thrift {
 public:
  enum class Progress : uint8_t {
    kNone,
    kGoingOn,  // More is about to come.
    kPart,     // Of a lookahead. The others can get on without it.
    kWhole,
  };

  // It waits for no longer than the messages would take, so at worst their delay doubles.
  [[nodiscard]] bool allows(Progress progress, WallTime now) {
    if (progress == Progress::kNone) {
      pending_since_ = WallTime::max();
      return false;
    }
    pending_since_ = std::min(pending_since_, now);
    return progress == Progress::kWhole || now - (progress == Progress::kPart ? told_at_ : pending_since_) >= cost_;
  }

  // `cost` leaves out the packets, which had to go in any case. One stall must not count for much.
  void note_told(WallTime now, Duration cost) {
    constexpr int kWeight = 8;
    cost_ += (std::min<Duration>(cost, 2 * cost_ + 100us) - cost_) / kWeight;
    told_at_ = now;
    pending_since_ = WallTime::max();
  }

 private:
  Duration cost_{};
  WallTime told_at_;
  WallTime pending_since_ = WallTime::max();
};

}  // namespace simclock::engine
