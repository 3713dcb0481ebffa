#pragma once

#include <array>
#include <optional>
#include <vector>

#include "scenario/events/moment.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

struct LinkFault {
  Moment from;
  Duration length = kForever;
  LinkId link = 0;
  LinkPatch settings;
  std::array<bool, 2> directions{true, true};  // From the link's a to its b, and back.
  // If it is the fault of the router at the link's a or b: 0 or 1. It then sets only `down`, for that router.
  std::optional<size_t> end;
};

// Fills in Network::changes and Network::cued_links. Where faults overlap, the one that started last decides each
// setting that it gives. A link is also down while either of its routers is. Throws InputError if those with cues could
// combine in too many ways.
void apply_link_faults(const std::vector<LinkFault>& faults, Topology& topology);

}  // namespace simclock::scenario
