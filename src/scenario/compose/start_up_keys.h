#pragma once

#include <span>

#include "scenario/compose/key_rules.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// Its health check, which is laid over its image's, and when it is started again.
void translate_supervision(Service& service, KeyRules& rules);

// Once all have their health checks. `project` has the services that are in no active profile too.
void translate_dependencies(std::span<Service> services, const Field& project, KeyRules& rules);

}  // namespace simclock::scenario::compose
