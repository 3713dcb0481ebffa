#pragma once

#include <vector>

#include "base/fields.h"
#include "scenario/scenario.h"

namespace simclock::network {

// A guest's position in the GuestOrder.
using Rank = uint32_t;

// The guests in a row, such that those that are close in latency stand together (the leaves of a single-linkage tree).
// A stretch of the row is a good worker, and a router sends a stretch of the row the same way.
struct GuestOrder {
  std::vector<GuestId> guests;  // By rank.
  std::vector<Rank> ranks;      // By guest.
  // By rank. Any two guests are at least as far apart as the widest gap between them in the row.
  std::vector<Duration> gap_before;
  SIMCLOCK_FIELDS(guests, ranks, gap_before)
};

GuestOrder order_guests(const scenario::Scenario& scenario);

}  // namespace simclock::network
