#pragma once

#include <span>

#include "scenario/compose/key_rules.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// Works out what each mount of the project begins with, and gives the guests their `mounts`. Call it once the services
// have their images, and their mounts their givers. See journal/decisions/scenario/services-as-containers.md.
void plan_mounts(std::span<Service> services, KeyRules& rules);

}  // namespace simclock::scenario::compose
