#pragma once

#include "base/random.h"
#include "base/time.h"
#include "scenario/scenario.h"

namespace simclock::devices {

// When a disk stalls. That depends only on the stream that it is given, and not on the disk's requests.
class StallTimes {
 public:
  StallTimes() = default;
  // The first comes at any point of its period, so that disks with the same settings do not stall together.
  StallTimes(const scenario::DiskStalls& settings, Instant from, Random random);

  // Nothing may be asked about an earlier instant afterwards.
  void pass(Instant now) {
    while (ends_ <= now) {
      draw_next();
    }
  }
  // When work of that length ends, which makes no progress during a stall.
  [[nodiscard]] Instant end_of(Instant begins, Duration work) const;
  // The time between the two that lies in no stall.
  [[nodiscard]] Duration work_between(Instant from, Instant until) const;

 private:
  Duration draw(Duration least, Duration most);
  void draw_next();

  scenario::DiskStalls settings_;
  Random random_;
  // Of the first that has not passed.
  Instant begins_ = Instant::max();
  Instant ends_ = Instant::max();
};

}  // namespace simclock::devices
