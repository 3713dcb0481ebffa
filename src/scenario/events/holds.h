#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// The kills, pauses and crashes that hold a guest now.
class Holds {
 public:
  [[nodiscard]] bool is_off() const { return !kills_.empty(); }
  [[nodiscard]] bool is_paused() const { return !pauses_.empty(); }
  // By a crash, even if the power comes and goes. One with no `for` does not, since `restart` may undo it.
  [[nodiscard]] bool is_kept_down() const {
    return std::ranges::any_of(crashes_, [](uint32_t crash) { return crash != 0; });
  }

  // For one of those, or the end of one. Returns whether the guest's state changes.
  bool apply(const GuestEvent& event) {
    using Kind = GuestEvent::Kind;
    if (!event.is_outage()) {
      return event.kind == Kind::kCrash ? crash(event) : recover(event);
    }
    if (event.kind == Kind::kKill) {
      std::erase(crashes_, 0);
    }
    std::vector<uint32_t>& holds = event.kind == Kind::kKill || event.kind == Kind::kStart ? kills_ : pauses_;
    const bool was_held = !holds.empty();
    if (event.kind == Kind::kKill || event.kind == Kind::kPause) {
      holds.push_back(event.value);
    } else {
      end(event, holds);
    }
    return was_held == holds.empty();
  }

 private:
  static void end(const GuestEvent& event, std::vector<uint32_t>& holds) {
    if (!event.ends_one) {
      holds.clear();
    } else if (const auto own = std::ranges::find(holds, event.value); own != holds.end()) {
      holds.erase(own);
    }
  }

  bool crash(const GuestEvent& event) {
    if (!is_off() || event.value != 0) {
      crashes_.push_back(event.value);
    }
    return !is_off();
  }

  bool recover(const GuestEvent& event) {
    const size_t before = crashes_.size();
    end(event, crashes_);
    if (crashes_.size() == before || is_kept_down()) {
      return false;
    }
    crashes_.clear();
    return !is_off();
  }

  // Each is its event's value, so that the end of a `for` that was cut short ends no other.
  std::vector<uint32_t> kills_;
  std::vector<uint32_t> pauses_;
  std::vector<uint32_t> crashes_;
};

}  // namespace simclock::scenario
