#pragma once

#include <filesystem>
#include <span>

#include "scenario/compose/key_rules.h"
#include "scenario/compose/project.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// The services' volumes, bind mounts, tmpfs, configs and secrets. `root` is the project's, and `file` its first.
void read_mounts(std::span<Service> services, const Field& root, const Project& project,
                 const std::filesystem::path& file, KeyRules& rules);

}  // namespace simclock::scenario::compose
