#pragma once

#include <map>

#include "cluster/protocol/ledger.h"
#include "engine/planner.h"

namespace simclock::cluster {

using GuestSizes = std::map<GuestId, engine::GuestSize>;

// What a host has room for, and what takes that room. It says so before it promises or lists, and every so often.
// Only choices of place rest on it: a host still refuses what does not fit.
struct Stock {
  Inventory inventory;
  uint64_t disk = 0;  // The same for agents whose data folders share a file system.
  uint64_t disk_size_bytes = 0;
  uint64_t disk_free_bytes = 0;
  uint64_t passing_bytes = 0;   // Of guests' files and unfinished checkpoints, which go with their epoch.
  uint64_t unlisted_bytes = 0;  // Of the scenario's sent files, and of a coordinator's folder.
  uint64_t memory_free_bytes = 0;
  uint64_t memory_held_bytes = 0;    // By its workers, which leaves out their guests' own processes.
  uint64_t memory_before_bytes = 0;  // That was free before those that are running began.
  Instant clock;
  GuestSizes guests;
  bool has_refused_files = false;  // Just now, for a lack of room.

  SIMCLOCK_FIELDS(inventory, disk, disk_size_bytes, disk_free_bytes, passing_bytes, unlisted_bytes, memory_free_bytes,
                  memory_held_bytes, memory_before_bytes, clock, guests, has_refused_files)
};

// Whether it is worth waiting for so many bytes to be freed.
inline bool matters_beside(uint64_t bytes, uint64_t free_bytes) {
  constexpr uint64_t kShareThatMatters = 10;
  return bytes > free_bytes / kShareThatMatters;
}

}  // namespace simclock::cluster
