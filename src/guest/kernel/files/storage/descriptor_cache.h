#pragma once

// The host descriptors that a worker holds for its guests' files. There is room for only so many, so a guest keeps a
// key and reopens what has been dropped. The cache lives in memory that the worker shares with all its host processes,
// as it does the descriptors themselves. Only one of them runs at a time, and no guest can tell what is cached.

#include <cstdint>
#include <string>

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
void forget(Key key);
void forget_all_of(uint64_t owner);

// By which another process can open what one of the worker's descriptors names.
std::string path_for_others(int descriptor);

}  // namespace simclock::kernel::descriptor_cache
