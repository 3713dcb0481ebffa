#pragma once

#include <compare>
#include <functional>
#include <optional>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::events {

using scenario::PickId;

// A line that matched. Of two, the greater wins: the later, or at one instant that of the guest with the higher number.
struct LineSighting {
  int64_t at_ns = 0;
  uint64_t guest_plus_one = 0;  // So that zeros stand for no line.

  static LineSighting of(GuestId guest, Instant at) { return {to_ns(at), uint64_t{guest} + 1}; }
  auto operator<=>(const LineSighting&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

// Whom each `last_printed` has picked. Ask only about a pick whose instant has come.
// Threads may share it once every pick has been asked about.
class Picks {
 public:
  // Gives the last line that counts for this pick and for no earlier one.
  using LastSighting = std::function<LineSighting(PickId)>;

  Picks(const scenario::Scenario& scenario, LastSighting last_sighting);

  // Empty if no guest had printed a matching line.
  [[nodiscard]] std::optional<GuestId> guest_of(PickId pick) const;

 private:
  LastSighting last_sighting_;
  std::vector<PickId> earlier_;  // The pick before each that has the same watch.
  mutable std::vector<std::optional<LineSighting>> decided_;
};

// The picks of each watch, in time order.
std::vector<std::vector<PickId>> picks_by_watch(const scenario::Scenario& scenario);

}  // namespace simclock::events
