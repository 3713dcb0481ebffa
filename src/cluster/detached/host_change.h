#pragma once

#include <filesystem>

#include "cluster/protocol/host_list.h"

namespace simclock::cluster {

// What `hosts` does: has any agent of the run pass the request to its coordinator, until that says it is done. Returns
// the host's name. `cluster_file` and `run` may be empty, if `results` gives them. Throws InputError if it is refused.
std::string change_hosts(const std::filesystem::path& results, const std::filesystem::path& cluster_file,
                         const std::string& run, const HostRequest& request);

}  // namespace simclock::cluster
