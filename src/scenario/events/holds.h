#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// The kills and pauses that hold a guest now.
class Holds {
 public:
  [[nodiscard]] bool is_off() const { return !kills_.empty(); }
  [[nodiscard]] bool is_paused() const { return !pauses_.empty(); }

  // For a kill, start, pause or resume. Returns whether the guest's state changes.
  bool apply(const GuestEvent& event) {
    using Kind = GuestEvent::Kind;
    std::vector<uint32_t>& holds = event.kind == Kind::kKill || event.kind == Kind::kStart ? kills_ : pauses_;
    const bool was_held = !holds.empty();
    if (event.kind == Kind::kKill || event.kind == Kind::kPause) {
      holds.push_back(event.value);
    } else if (!event.ends_one) {
      holds.clear();
    } else if (const auto own = std::ranges::find(holds, event.value); own != holds.end()) {
      holds.erase(own);
    }
    return was_held == holds.empty();
  }

 private:
  // Each is its event's value, so that the end of a `for` that was cut short ends no other.
  std::vector<uint32_t> kills_;
  std::vector<uint32_t> pauses_;
};

}  // namespace simclock::scenario
