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
// Pages that are ready may lie apart, and then no stretch can grow. The host always has room for this many.
constexpr size_t kSafeOpenings = 4096;
constexpr size_t kMostOpenings = 1 << 20;

bool host_has_room_for_more() {
  return host_memory::count_mappings() + 2 * kSafeOpenings <= host_memory::mapping_limit() / 8 * 7;
}

bool may_be_watched(const Region& region, PageAccess access) {
  if (access == PageAccess::kStore && region.shared) {
    return StoreWatch::watches_stores(region);
  }
  const bool is_allowed =
      access == PageAccess::kStore ? (region.protection & PROT_WRITE) != 0 : access == PageAccess::kLoad;
  return is_allowed && StoreWatch::watches_loads(region);
}

Range stretch_round(const Region& region, uint64_t address, uint64_t size) {
  const uint64_t start = address / size * size;
  return region.range.within({start, start + size});
}

bool is_at_hand(const Region& region, Range part) {
  return !StoreWatch::watches_loads(region) || region.file->is_at_hand(region.over(part).offset, part.size());
}

// It can still be run, if it is code.
int without_stores(const Region& region) { return PROT_READ | (region.protection & PROT_EXEC); }

bool reaches_file(const Region& region, PageAccess access) { return region.shared && access == PageAccess::kStore; }

bool is_ready(const Region& region, Range part, PageAccess access) {
  return (!reaches_file(region, access) || region.file->is_ready_for_stores(region.over(part).offset, part.size())) &&
         is_at_hand(region, part);
}

}  // namespace

// The host reads code with no regard for faults.
bool StoreWatch::watches_loads(const Region& region) {
  return region.file && region.file->watches_loads() && region.protection != PROT_NONE && !region.ever_code;
}

bool StoreWatch::watches_stores(const Region& region) {
  return region.stores_to_file() && region.file->watches_stores();
}

void StoreWatch::on_mapped(const Region& region) {
  if (watches_loads(region)) {
    host_memory::protect(region.range, PROT_NONE);
  } else if (watches_stores(region)) {
    host_memory::protect(region.range, without_stores(region));
  }
}

bool StoreWatch::awaits_page(const Region& region, uint64_t address, PageAccess access) {
  return may_be_watched(region, access) && !is_ready(region, stretch_round(region, address, kPageSize), access);
}

Range StoreWatch::on_fault(const RegionTable& regions, const Region& region, uint64_t address, PageAccess access) {
  if (!may_be_watched(region, access)) {
    return {};
  }
  note_opening(regions);
  const auto grown = [](uint64_t first, size_t opened) {
    return first << std::min(opened / kOpeningsForEachDoubling, kMostDoublings);
  };
  uint64_t size = reaches_file(region, access) ? grown(kFirstStretch, opened_to_stores_.size())
                                               : grown(kFirstStretchOfLoads, opened_to_loads_);
  // A private mapping's own page needs nothing of the file.
  while (size > kPageSize && !is_ready(region, stretch_round(region, address, size), access)) {
    size /= 2;
  }
  const Range part = stretch_round(region, address, size);
  let_through(region, part, access);
  return part;
}

void StoreWatch::let_through(const Region& region, Range part, PageAccess access) {
  if (reaches_file(region, access)) {
    return open(region, part);
  }
  host_memory::protect(part, region.shared ? without_stores(region) : region.protection);
  ++opened_to_loads_;
}

void StoreWatch::note_opening(const RegionTable& regions) {
  const size_t openings = opened_to_stores_.size() + opened_to_loads_;
  if (openings < std::max(allowed_openings_, kSafeOpenings)) {
    return;
  }
  if (openings < kMostOpenings && host_has_room_for_more()) {
    allowed_openings_ = openings + kSafeOpenings;
  } else {
    close_all(regions);
  }
}

void StoreWatch::make_way(const RegionTable& regions) {
  if (allowed_openings_ > 0 && regions.size() + host_mappings() > kMaxRegions) {
    close_all(regions);
  }
}

void StoreWatch::close_all(const RegionTable& regions) {
  if (host_mappings() > 0) {
    std::ranges::for_each(regions.all(), on_mapped);
  }
  opened_to_stores_.clear();
  opened_to_loads_ = allowed_openings_ = 0;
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
