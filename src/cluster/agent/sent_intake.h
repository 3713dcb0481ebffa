#pragma once

#include <filesystem>

#include "cluster/agent/stall_watch.h"
#include "cluster/store/setup.h"
#include "cluster/transport/channel.h"

namespace simclock::cluster {

// For a host that is joining: only the coordinator knows whether it can do without a slow disk. Returns whether the
// disk stalls.
bool tell_of_stall(Channel& channel, StallWatch& watch);

// Asks a coordinator for those of the scenario's large files that no run on this host has, until all are on disk.
// If it throws, the coordinator is listening for an answer.
void take_in_sent_files(Channel& channel, const Setup& setup, const std::filesystem::path& run_folder,
                        Duration callers_patience, bool is_new_run);

}  // namespace simclock::cluster
