#pragma once

#include <vector>

#include "network/routing/blocks.h"
#include "network/routing/choice_sets.h"

namespace simclock::network {

// From `state` on, a router sends the guests in [first, end) this way.
struct Patch {
  StateId state;
  Rank first;
  Rank end;
  Choices choices;
};

// In the block's own numbering.
struct BlockRoutes {
  std::vector<std::vector<Patch>> patches;  // By router.
  ChoiceSets sets;
};

// Routes through a block, in every state, towards its stretches in [first, end).
BlockRoutes search_block(const NetworkBlock& block, size_t first, size_t end, Rank guest_count);

}  // namespace simclock::network
