#pragma once

#include <optional>

#include "base/time.h"

namespace simclock::cluster {

// What moving guests would cost now, in wall seconds. It begins with a guess, and learns from each move. No I/O.
class MoveCost {
 public:
  void note_asked(WallTime now);
  // With VMs, any start shows how long they take to run again from their boot.
  void begin_epoch(WallTime now, bool has_vms);
  // Call it whenever all the workers of this epoch are running. `bytes` are those of the fullest host.
  void note_under_way(WallTime now, uint64_t bytes);
  // New workers would have to do this again: translating, and all that VMs have done.
  void add_repeated_work(double seconds) { repeated_ += seconds; }
  // The last move has turned out to pay, so it is no reason to doubt the measurements.
  void note_success();

  [[nodiscard]] double between_hosts(WallTime now) const;
  [[nodiscard]] double within_a_host(WallTime now) const;

 private:
  [[nodiscard]] double given(double guess, WallTime now) const;
  [[nodiscard]] double doubts(WallTime now) const;

  std::optional<WallTime> stopped_at_;
  std::optional<double> timed_;  // The last start, apart from what its bytes explain.
  bool has_timed_a_move_ = false;
  double moving_bytes_ = 0;
  double repeated_ = 0;
  double doubts_ = 0;  // At `asked_at_`.
  WallTime asked_at_;
};

}  // namespace simclock::cluster
