#pragma once

#include <optional>
#include <vector>

#include "network/guest_order.h"
#include "network/link_states.h"
#include "network/routing/contraction.h"

namespace simclock::network {

// A largest piece of the network that no single router's removal would split. A route that enters a block leaves it by
// one router, whatever the links' state, so each block is routed alone. It numbers its own routers and links from 0.
struct NetworkBlock {
  // The guests from `first` up to the next stretch's are at or beyond `gate`.
  struct GatedRanks {
    Rank first;
    scenario::RouterId gate;
  };
  struct Step {
    StateId state;
    std::vector<LinkStates::Change> changes;
  };

  std::vector<scenario::RouterId> router_ids;  // In the whole network.
  std::vector<scenario::LinkId> link_ids;      // Likewise, and ascending.
  std::vector<scenario::Link> links;
  std::vector<Duration> latencies;
  std::vector<GatedRanks> stretches;
  std::vector<Step> steps;                 // The states in which one of its links changes.
  std::optional<Contraction> contraction;  // If searching that afresh is quicker than mending distances.
};

// The blocks that lie between guests.
std::vector<NetworkBlock> find_blocks(const scenario::Scenario& scenario, const GuestOrder& order,
                                      const LinkStates& states);

}  // namespace simclock::network
