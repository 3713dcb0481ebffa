#include "guest/machine/memory/store_watch.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

// Stretches grow, so that stores all over a large file neither keep faulting nor use up the host's mappings.
constexpr uint64_t kFirstStretch = 64 * kKiB;
constexpr uint64_t kFirstStretchOfLoads = 16 * kMiB;
constexpr size_t kOpeningsForEachDoubling = 128;
constexpr size_t kMostDoublings = 20;
// Pages that are at hand may lie apart, and then no stretch can grow.
constexpr size_t kMostOpenings = 4096;

// Pages of a mapping's own, and code, are read by the host with no regard for faults.
bool watches_loads(const Region& region) {
  return region.file && region.file->watches_loads() && region.protection != PROT_NONE && !region.ever_code &&
         (region.shared || !region.ever_writable);
}

bool may_be_watched(const Region& region, PageAccess access) {
  return access == PageAccess::kStore ? region.stores_to_file() : access == PageAccess::kLoad && watches_loads(region);
}

Range stretch_round(const Region& region, uint64_t address, uint64_t size) {
  const uint64_t start = address / size * size;
  return region.range.within({start, start + size});
}

bool is_at_hand(const Region& region, Range part) {
  return !watches_loads(region) || region.file->is_at_hand(region.over(part).offset, part.size());
}

}  // namespace

void StoreWatch::on_mapped(const Region& region) {
  if (watches_loads(region)) {
    host_memory::protect(region.range, PROT_NONE);
  } else if (region.stores_to_file() && region.file->watches_stores()) {
    host_memory::protect(region.range, (region.protection & ~PROT_WRITE) | PROT_READ);
  }
}

bool StoreWatch::awaits_page(const Region& region, uint64_t address, PageAccess access) {
  return may_be_watched(region, access) && !is_at_hand(region, stretch_round(region, address, kPageSize));
}

bool StoreWatch::on_fault(const RegionTable& regions, const Region& region, uint64_t address, PageAccess access) {
  if (!may_be_watched(region, access) || awaits_page(region, address, access)) {
    return false;
  }
  if (opened_to_stores_.size() + opened_to_loads_ >= kMostOpenings) {
    close_all(regions);
  }
  const auto grown = [](uint64_t first, size_t opened) {
    return first << std::min(opened / kOpeningsForEachDoubling, kMostDoublings);
  };
  uint64_t size = access == PageAccess::kStore ? grown(kFirstStretch, opened_to_stores_.size())
                                               : grown(kFirstStretchOfLoads, opened_to_loads_);
  while (!is_at_hand(region, stretch_round(region, address, size))) {
    size /= 2;
  }
  let_through(region, stretch_round(region, address, size), access);
  return true;
}

void StoreWatch::let_through(const Region& region, Range part, PageAccess access) {
  if (access == PageAccess::kStore) {
    return open(region, part);
  }
  host_memory::protect(part, PROT_READ);
  ++opened_to_loads_;
}

void StoreWatch::close_all(const RegionTable& regions) {
  if (host_mappings() > 0) {
    std::ranges::for_each(regions.all(), on_mapped);
  }
  opened_to_stores_.clear();
  opened_to_loads_ = 0;
}

// To close all of a large mapping to loads at each sync would take the host far longer than the sync.
void StoreWatch::close_to_stores(const Region& region) const {
  if (!watches_loads(region)) {
    return on_mapped(region);
  }
  for (const Range offsets : opened_to_stores_) {
    if (const Range part = region.addresses_of(offsets); !part.empty()) {
      host_memory::protect(part, is_at_hand(region, part) ? PROT_READ : PROT_NONE);
    }
  }
}

void StoreWatch::open(const Region& region, Range part) {
  region.file->before_store(region.over(part).offset, part.size());
  host_memory::protect(part, region.protection);
  opened_to_stores_.push_back(region.offsets_of(part));
}

void StoreWatch::catch_up(const RegionTable& regions, uint64_t round) {
  if (std::exchange(round_, round) == round) {
    return;
  }
  const uint64_t losses_seen = losses_seen_;
  for (const Region& region : regions.all()) {
    if (watches_loads(region)) {
      losses_seen_ = region.file->losses();
    }
    if (region.stores_to_file() && !opened_to_stores_.empty()) {
      close_to_stores(region);
    }
  }
  opened_to_loads_ += std::exchange(opened_to_stores_, {}).size();
  if (losses_seen_ != losses_seen) {
    close_all(regions);
  }
}

}  // namespace simclock::machine
