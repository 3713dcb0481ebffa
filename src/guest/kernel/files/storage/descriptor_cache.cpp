#include "guest/kernel/files/storage/descriptor_cache.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <new>

#include "base/error.h"
#include "base/hash.h"

namespace simclock::kernel::descriptor_cache {
namespace {

constexpr size_t kWays = 8;
constexpr size_t kMostSets = 512;
// The rest of the limit is for guests' mapped files, and the worker's sockets, records and checkpoints.
constexpr size_t kShareOfLimit = 4;

struct Entry {
  Key key;
  uint64_t last_use = 0;
  int descriptor = -1;

  void drop() {
    if (descriptor >= 0) {
      close(descriptor);
      *this = {};
    }
  }
};

using Set = std::array<Entry, kWays>;

struct Cache {
  pid_t worker = getpid();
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
  Entry& oldest = *std::ranges::min_element(set_for(key), {}, &Entry::last_use);
  oldest.drop();
  oldest = {key, ++cache->uses, descriptor};
}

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

std::string path_for_others(int descriptor) {
  return "/proc/" + std::to_string(cache->worker) + "/fd/" + std::to_string(descriptor);
}

}  // namespace simclock::kernel::descriptor_cache
