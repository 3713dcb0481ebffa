#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace simclock::engine {

// Tells a guest that is slow from one that gets nowhere. The pace of its clock cannot: computing may cost no virtual
// time. So a guest creeps only while it also spins, and sends and prints nothing.
class CreepWatch {
 public:
  void note_output() { has_output_ = true; }

  // For each of guest::Sink's signs of life, with the wall time for which the guest has held its worker since the last.
  // Returns whether the clock has moved at all.
  bool note(Instant clock, Duration held_for, bool has_spun, uint64_t packets_sent) {
    const Duration moved = clock - std::exchange(clock_, clock);
    const bool is_silent = std::exchange(packets_sent_, packets_sent) == packets_sent && !has_output_;
    has_output_ = false;
    crept_for_ += held_for;
    crept_by_ += moved;
    since_spin_ = has_spun ? 0ns : std::min(since_spin_ + held_for, kLongestBetweenSpins);
    // Wall time is coarse, so the pace of a short stretch says nothing.
    if (since_spin_ == kLongestBetweenSpins || !is_silent ||
        crept_by_ > std::max<Duration>(crept_for_, 100ms) / kSlowdownOfCreeping) {
      crept_for_ = crept_by_ = 0ns;
    }
    return moved > 0ns;
  }

  [[nodiscard]] Duration crept_for() const { return crept_for_; }

 private:
  static constexpr int kSlowdownOfCreeping = 100;
  static constexpr Duration kLongestBetweenSpins = 500ms;

  Instant clock_;
  uint64_t packets_sent_ = 0;
  bool has_output_ = false;
  Duration crept_for_{};
  Duration crept_by_{};
  Duration since_spin_ = kLongestBetweenSpins;
};

}  // namespace simclock::engine
