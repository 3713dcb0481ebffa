#pragma once

#include <functional>
#include <vector>

#include "base/random.h"
#include "scenario/document/field.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

// The routers that an event names. Both lists are in order, and hold none twice.
struct Places {
  std::vector<RouterId> routers;
  std::vector<RouterId> drawn_from;  // Empty if nothing was left to chance.
};

// Reads routers, fabrics, patterns such as dc.spine*, draws such as {any: dc}, and lists of those.
// A draw takes only routers for which `may_draw` holds. `what` names those, for the message if there are too few.
Places read_places(const Field& field, const Topology& topology, Random& random,
                   const std::function<bool(RouterId)>& may_draw, std::string_view what);

Places draw_any_router(const Topology& topology, Random& random);

}  // namespace simclock::scenario
