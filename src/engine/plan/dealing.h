#pragma once

#include <optional>
#include <vector>

#include "engine/plan/host_pool.h"
#include "engine/plan/room.h"

namespace simclock::engine {

// Guests that are to stay together.
struct Group {
  Room::Party party;
  double load = 0;
  std::optional<uint32_t> pin;  // A position among the chosen hosts.
};

struct DealingLimits {
  double fill = 0;
  double load = 0;  // As a multiple of a host's fair share.
  bool counts_checkpoints = false;
};

// Gives each group a host by bytes, for when cutting the row by load overfills one. Within the limits, a group goes to
// its pin, or where least must be fetched, or with the group before it. Beyond them it goes where there is most room.
// Returns positions in `hosts`.
std::vector<uint32_t> deal(const std::vector<Group>& groups, const std::vector<ChosenHost>& hosts,
                           const PlanRequest& request, DealingLimits limits);

}  // namespace simclock::engine
