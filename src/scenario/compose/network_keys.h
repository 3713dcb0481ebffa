#pragma once

#include <span>

#include "scenario/compose/key_rules.h"
#include "scenario/compose/project.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// The services' names and addresses. `root` is the project's.
void translate_networks(std::span<Service> services, const Field& root, const Project& project, KeyRules& rules);

}  // namespace simclock::scenario::compose
