#pragma once

// The limits that Linux's control groups, of either version, put on a process.

#include <filesystem>
#include <string>

#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// Lowers the cores and memory to what is left in those groups and in all above them. `membership` is the text of
// /proc/PID/cgroup, and `root` is where the groups are mounted.
void apply_control_groups(Capacity& capacity, const std::string& membership, const std::filesystem::path& root);

}  // namespace simclock::cluster
