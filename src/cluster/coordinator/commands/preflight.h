#pragma once

#include <filesystem>

#include "cluster/store/setup.h"

namespace simclock::cluster {

// What `run` would ask of the planner. It makes the checks that `run` makes before it starts anything, and changes
// nothing on the hosts. With an empty `cluster_file` the hosts are `local_hosts` on this machine.
// Throws InputError, naming every host that will not do.
// Adds to the scenario's warnings what `run` would say of the hosts.
engine::PlanRequest preflight(scenario::Scenario& scenario, const RunSettings& settings,
                              const std::filesystem::path& cluster_file, uint32_t local_hosts);

}  // namespace simclock::cluster
