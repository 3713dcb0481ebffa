#pragma once

#include <array>
#include <atomic>

#include "events/decisions.h"
#include "scenario/limits.h"

namespace simclock::engine {

// For each topic, the best news that a host has heard, in shared memory that begins as zeros. An entry only grows, so
// workers and the relay may post in any order, and like all news it is final by the time that any worker may need it.
class SightingBoard {
 public:
  static constexpr events::Topic kMaxTopics =
      scenario::kMaxSigns + scenario::kMaxPicks + scenario::kMaxChangesOfServices;

  // Returns whether it was news.
  bool post(events::Topic topic, events::Sighting sighting);
  events::Sighting read(events::Topic topic);
  // No topic from this one on has an entry.
  [[nodiscard]] events::Topic end() const { return end_.load(); }

 private:
  std::atomic<events::Topic> end_{0};
  std::array<__uint128_t, kMaxTopics> entries_;  // Not written, so that the pages of unused topics cost nothing.
};

}  // namespace simclock::engine
