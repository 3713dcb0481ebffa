#include "guest/kernel/files/storage/descriptor_cache.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <new>
#include <utility>

#include "base/error.h"
#include "base/hash.h"

namespace simclock::kernel::descriptor_cache {
namespace {

constexpr size_t kWays = 8;
constexpr ptrdiff_t kMostPinnedWays = kWays / 2;
constexpr size_t kMostSets = 512;
// The rest of the limit is for the worker's sockets, records and checkpoints.
constexpr size_t kShareOfLimit = 4;

struct Entry {
  Key key;
  uint64_t last_use = 0;
  int descriptor = -1;
  bool pinned = false;

  void drop() {
    if (descriptor >= 0) {
      close(descriptor);
      *this = {};
    }
  }
};

using Set = std::array<Entry, kWays>;

struct Cache {
  size_t set_count = 0;
  uint64_t uses = 0;
  std::array<Set, kMostSets> sets;
};

Cache* cache = nullptr;

Set& set_for(Key key) { return cache->sets[mix64(mix64(key.owner) + key.file) % cache->set_count]; }

Entry* entry_for(Key key) {
  Set& set = set_for(key);
  auto* entry = std::ranges::find_if(set, [&](const Entry& held) { return held.descriptor >= 0 && held.key == key; });
  return entry != set.end() ? entry : nullptr;
}

}  // namespace

void prepare() {
  if (cache != nullptr) {
    return;
  }
  void* memory = mmap(nullptr, sizeof(Cache), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ensure(memory != MAP_FAILED, "no memory for the cache of host descriptors");
  cache = new (memory) Cache;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  cache->set_count = std::clamp<size_t>(limit.rlim_cur / kShareOfLimit / kWays, 1, kMostSets);
}

int find(Key key) {
  Entry* entry = entry_for(key);
  if (entry == nullptr) {
    return -1;
  }
  entry->last_use = ++cache->uses;
  return entry->descriptor;
}

void insert(Key key, int descriptor) {
  const auto worth = [](const Entry& entry) { return std::pair{entry.pinned, entry.last_use}; };
  Entry& oldest = *std::ranges::min_element(set_for(key), {}, worth);
  oldest.drop();
  oldest = {key, ++cache->uses, descriptor};
}

void pin(Key key, int descriptor) {
  insert(key, descriptor);
  entry_for(key)->pinned = true;
}

bool can_pin(Key key) { return std::ranges::count(set_for(key), true, &Entry::pinned) < kMostPinnedWays; }

void forget(Key key) {
  if (Entry* entry = entry_for(key)) {
    entry->drop();
  }
}

void forget_all_of(uint64_t owner) {
  for (Set& set : std::span(cache->sets).first(cache->set_count)) {
    for (Entry& entry : set) {
      if (entry.key.owner == owner) {
        entry.drop();
      }
    }
  }
}

}  // namespace simclock::kernel::descriptor_cache
