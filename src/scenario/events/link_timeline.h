#pragma once

#include <array>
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
};

// Fills in Network::changes and Network::cued_links. Where faults overlap, the one that started last decides each
// setting that it gives. Throws InputError if those with cues could combine in too many ways.
void apply_link_faults(const std::vector<LinkFault>& faults, Topology& topology);

}  // namespace simclock::scenario
