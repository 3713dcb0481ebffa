#pragma once

#include <cstdint>

#include "base/time.h"

namespace simclock::cluster {

// What moving guests would cost now, in wall seconds. It begins with a guess, and learns from each move. No I/O.
class MoveCost {
 public:
  // In all of these, `bytes` are the most that one host must write and restore.
  static double of_bytes(uint64_t bytes);
  void note_asked(WallTime now, uint64_t bytes);
  void note_standstill(Duration lasting);
  // The last move has turned out to pay, so it is no reason to doubt the measurements.
  void note_success();
  // It is being taken back.
  void note_failure(WallTime now);

  // It is at least `least`.
  [[nodiscard]] double of(uint64_t bytes, Duration least, WallTime now) const;

 private:
  [[nodiscard]] double doubts(WallTime now) const;

  double asked_for_bytes_ = 0;  // Seconds.
  double timed_ = 0;            // The last standstill, apart from what its bytes explain.
  double doubts_ = 0;           // At `asked_at_`.
  WallTime asked_at_;
};

}  // namespace simclock::cluster
