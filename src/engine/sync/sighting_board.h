#pragma once

#include <array>
#include <atomic>

#include "events/picks.h"
#include "scenario/limits.h"

namespace simclock::engine {

// For each pick, the last line that a host has heard of, in shared memory. An entry only grows, so workers and the
// relay may post in any order, and like all news it is final by the time that any worker may reach the pick.
class SightingBoard {
 public:
  // Returns whether it was news.
  bool post(scenario::PickId pick, events::LineSighting sighting);
  events::LineSighting read(scenario::PickId pick);
  // No pick from this one on has an entry.
  [[nodiscard]] scenario::PickId end() const { return end_.load(); }

 private:
  std::atomic<scenario::PickId> end_{0};
  std::array<__uint128_t, scenario::kMaxPicks> entries_{};
};

}  // namespace simclock::engine
