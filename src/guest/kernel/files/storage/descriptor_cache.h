#pragma once

// The host descriptors that a worker holds for its guests' files. There is room for only so many, so a guest keeps a
// key and reopens what has been dropped. The cache lives in memory that the worker shares with all its host processes,
// as it does the descriptors themselves. Only one of them runs at a time, and no guest can tell what is cached.

#include <cstdint>

namespace simclock::kernel::descriptor_cache {

struct Key {
  uint64_t owner = 0;
  uint64_t file = 0;
  bool operator==(const Key&) const = default;
};

// Call it in the worker's process, before a guest forks. Later calls do nothing.
void prepare();

// -1 if there is none.
int find(Key key);
// Takes the descriptor, and may close another. The few that were used last are never closed.
void insert(Key key, int descriptor);
// Keeps a descriptor that cannot be reopened until it is forgotten. Only if `can_pin` says so.
void pin(Key key, int descriptor);
[[nodiscard]] bool can_pin(Key key);
void forget(Key key);
void forget_all_of(uint64_t owner);

}  // namespace simclock::kernel::descriptor_cache
