#pragma once

#include <vector>

#include "engine/plan/host_pool.h"

namespace simclock::engine {

// Guests that go to one host together.
struct Party {
  double load = 0;
  Bulk bulk;
};

// Ways to seat the parties where their packs are, as far as there is room: one that keeps the load about as even as it
// can be, and one that fetches least whatever the load. Each gives every party a position in `hosts`. `pinned` is what
// each host has already.
std::vector<std::vector<uint32_t>> reseat(const std::vector<Party>& parties, const std::vector<ChosenHost>& hosts,
                                          const std::vector<Party>& pinned);

}  // namespace simclock::engine
