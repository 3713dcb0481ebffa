#pragma once

#include <map>

#include "base/time.h"

namespace simclock::devices {

// Where a change of a disk's speed has moved the instants that its queue had given.
class Retiming {
 public:
  // The first that is given for an instant counts.
  void add(Instant before, Instant after) { moves_any_ |= moved_.try_emplace(before, after).second && before != after; }
  [[nodiscard]] bool moves_any() const { return moves_any_; }

  // Any other instant keeps its distance from the last of those before it.
  [[nodiscard]] Instant operator()(Instant instant) const {
    const auto later = moved_.upper_bound(instant);
    if (later == moved_.begin() || instant >= kNever) {
      return instant;
    }
    const auto& [before, after] = *std::prev(later);
    return after + (instant - before);
  }
  void apply_to(auto&... instants) const { ((instants = (*this)(instants)), ...); }

 private:
  std::map<Instant, Instant> moved_;
  bool moves_any_ = false;
};

}  // namespace simclock::devices
