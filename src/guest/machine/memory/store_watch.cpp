#include "guest/machine/memory/store_watch.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

// Stretches grow, so that stores all over a large file neither keep faulting nor use up the host's mappings.
constexpr uint64_t kFirstStretch = 64 * kKiB;
constexpr size_t kOpeningsForEachDoubling = 128;
constexpr size_t kMostDoublings = 20;

}  // namespace

void StoreWatch::on_mapped(const Region& region) {
  if (region.stores_to_file() && region.file->watches_stores()) {
    host_memory::protect(region.range, (region.protection & ~PROT_WRITE) | PROT_READ);
  }
}

bool StoreWatch::on_fault(const Region& region, uint64_t address) {
  if (!region.stores_to_file()) {
    return false;
  }
  const uint64_t size = kFirstStretch << std::min(opened_ / kOpeningsForEachDoubling, kMostDoublings);
  const uint64_t start = address / size * size;
  open(region, region.range.within({start, start + size}));
  return true;
}

void StoreWatch::open(const Region& region, Range part) {
  region.file->before_store(region.over(part).offset, part.size());
  host_memory::protect(part, region.protection);
  ++opened_;
}

void StoreWatch::catch_up(const RegionTable& regions, uint64_t round) {
  if (std::exchange(round_, round) == round) {
    return;
  }
  const bool has_opened = std::exchange(opened_, 0) > 0;
  const uint64_t replacements_seen = last_replacement_;
  for (const Region& region : regions.all()) {
    if (region.shared && region.file->replacement() > replacements_seen) {
      last_replacement_ = std::max(last_replacement_, region.file->replacement());
      ensure(static_cast<bool>(host_memory::map(region)), "a guest's own file cannot be mapped");
    }
    if (has_opened) {
      on_mapped(region);
    }
  }
}

}  // namespace simclock::machine
