#pragma once

#include <filesystem>

#include "scenario/compose/key_rules.h"
#include "scenario/compose/service.h"
#include "scenario/compose/variables.h"

namespace simclock::scenario::compose {

// What a service runs, and with what: its command, environment and user, and its limits on CPU and memory.
void translate_process(Service& service, const std::filesystem::path& file, const Variables& variables,
                       KeyRules& rules);

}  // namespace simclock::scenario::compose
