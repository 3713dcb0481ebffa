#pragma once

// What an agent finds out about the machine that it runs on.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// The cores that this process may run on.
std::vector<int> allowed_cpus();
// To send a checkpoint, and as many to receive one. While it takes any worker's core all wait, so it had better be
// brief.
size_t cores_for_copying();

// Control groups' limits included.
Capacity measure_capacity(const std::filesystem::path& data_folder);

// Whether a second set of workers is sure to fit beside one that holds this much memory and has this much stored.
bool has_room_for_twice(uint64_t held_bytes, uint64_t stored_bytes, const std::filesystem::path& data_folder);

// simclock-worker, beside this program.
std::filesystem::path worker_program();
// A path, in this process, to the one that was there at the first call. An upgrade then stops no run.
std::filesystem::path kept_worker_program();

// Equal only where this program and its worker are both the same.
uint64_t build_id();

}  // namespace simclock::cluster
