#pragma once

#include <span>

#include "scenario/compose/key_rules.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// Each guest has a disk of its own, so what one writes can reach another only as a copy, once the first has finished.
// This refuses what cannot work, and gives a `giver` to each mount that follows a writer.
void hand_mounts_on(std::span<Service> services, KeyRules& rules);

}  // namespace simclock::scenario::compose
