#pragma once

#include <vector>

#include "engine/plan/guest_row.h"

namespace simclock::engine {

inline constexpr uint32_t kNoBerth = ~uint32_t{0};

// A host or a worker.
struct Berth {
  double capacity = 1;
  double load = 0;  // Of guests that cannot leave it.
};

// Gives each group a berth. It is the one that most of its guests have in `present`, which goes by rank, unless that
// would leave the berths' loads far from their shares. So few guests move, and light ones hardly ever.
std::vector<uint32_t> reseat(const std::vector<Row>& groups, const std::vector<uint32_t>& present,
                             std::vector<Berth> berths);

}  // namespace simclock::engine
