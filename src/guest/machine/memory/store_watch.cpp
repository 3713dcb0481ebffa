#include "guest/machine/memory/store_watch.h"

#include <sys/mman.h>

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <utility>

#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

// Stretches grow, so that stores all over a large file neither keep faulting nor use up the host's mappings.
constexpr uint64_t kFirstStretch = 64 * kKiB;
constexpr uint64_t kFirstStretchOfLoads = 16 * kMiB;
constexpr size_t kOpeningsForEachDoubling = 128;
// A checkpoint reads all that is open to stores, so for its sake stretches are smaller, and grow more slowly.
constexpr size_t kFinerWhenTracked = 4;
constexpr size_t kMostDoublings = 20;
// Pages that are ready may lie apart, and then no stretch can grow. The host always has room for this many.
constexpr size_t kSafeOpenings = 4096;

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

// A page in memory is never clean, so it need not fault again for its first store, unless that may change code, or
// a checkpoint wants to know.
bool is_ready_for_both_alike(const Region& region) {
  return region.stores_to_file() && region.file->is_in_memory() && !region.file->is_translated() &&
         !region.file->tracks_stores();
}

bool is_ready(const Region& region, Range part, PageAccess access) {
  return (!reaches_file(region, access) || region.file->is_ready_for_stores(region.over(part).offset, part.size())) &&
         is_at_hand(region, part);
}

}  // namespace

struct StoreWatch::Openings {
  using Addresses = boost::icl::interval_set<uint64_t, std::less, boost::icl::right_open_interval<uint64_t>>;

  [[nodiscard]] size_t count() const { return all.iterative_size() + for_this_round.iterative_size(); }

  Addresses all;
  Addresses for_this_round;  // To stores.
  size_t made_in_this_round = 0;
  size_t allowed = kSafeOpenings;  // Until the host is asked again.
};

StoreWatch::StoreWatch() = default;
StoreWatch::~StoreWatch() = default;

void StoreWatch::inherit(const StoreWatch& parent) {
  round_ = parent.round_;
  losses_seen_ = parent.losses_seen_;
  if (parent.openings_) {
    openings() = *parent.openings_;
  }
}

StoreWatch::Openings& StoreWatch::openings() {
  return *(openings_ ? openings_ : openings_ = std::make_unique<Openings>());
}

size_t StoreWatch::host_mappings() const { return openings_ ? 2 * openings_->count() : 0; }

// The host reads code with no regard for faults.
bool StoreWatch::watches_loads(const Region& region) {
  return region.file && region.file->watches_loads() && region.protection != PROT_NONE && !region.ever_code;
}

bool StoreWatch::watches_stores(const Region& region) {
  return region.stores_to_file() && region.file->watches_stores();
}

void StoreWatch::on_unmapped(Range range) {
  if (openings_) {
    openings_->all.subtract({range.start, range.end});
    openings_->for_this_round.subtract({range.start, range.end});
  }
}

void StoreWatch::on_mapped(const Region& region) {
  on_unmapped(region.range);
  if (watches_loads(region)) {
    return host_memory::protect(region.range, PROT_NONE);
  }
  if (region.file && region.protection != PROT_NONE) {
    region.file->hold_whole(region.stores_to_file());
  }
  if (watches_stores(region)) {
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
  const bool opens_to_both = is_ready_for_both_alike(region);
  const auto grown = [](uint64_t first, size_t opened) {
    return first << std::min(opened / kOpeningsForEachDoubling, kMostDoublings);
  };
  const size_t finer = region.file->tracks_stores() ? kFinerWhenTracked : 1;
  const uint64_t most = reaches_file(region, access) && !opens_to_both
                            ? grown(kFirstStretch / finer, openings().made_in_this_round / finer / finer)
                            : grown(kFirstStretchOfLoads, openings().count());
  // A private mapping's own page needs nothing of the file.
  uint64_t size = kPageSize;
  const auto may_open = [&](Range part) {
    return is_ready(region, part, access) && region.file->is_worth_loading(region.offsets_of(part).start, part.size());
  };
  while (size < most && may_open(stretch_round(region, address, 2 * size))) {
    size *= 2;
  }
  const Range part = stretch_round(region, address, size);
  if (opens_to_both) {
    region.file->before_store(region.over(part).offset, part.size());
    host_memory::protect(part, region.protection);
    openings().all.add({part.start, part.end});
  } else {
    let_through(region, part, access);
  }
  return part;
}

void StoreWatch::let_through(const Region& region, Range part, PageAccess access) {
  if (reaches_file(region, access)) {
    return open(region, part);
  }
  region.file->before_load(region.offsets_of(part).start, part.size());
  host_memory::protect(part, region.shared ? without_stores(region) : region.protection);
  openings().all.add({part.start, part.end});
  openings().for_this_round.subtract({part.start, part.end});
}

void StoreWatch::set_stores(const Region& region, uint64_t page, bool are_let_through) const {
  const bool is_closed = watches_loads(region) && !(openings_ && boost::icl::contains(openings_->all, page));
  if ((region.protection & PROT_WRITE) != 0 && !is_closed) {
    host_memory::protect({page, page + kPageSize}, are_let_through ? region.protection : without_stores(region));
  }
}

void StoreWatch::open(const Region& region, Range part) {
  region.file->before_store(region.over(part).offset, part.size());
  host_memory::protect(part, region.protection);
  openings().all.add({part.start, part.end});
  openings().for_this_round.add({part.start, part.end});
  ++openings().made_in_this_round;
}

void StoreWatch::note_opening(const RegionTable& regions) {
  if (openings().count() < openings().allowed) {
    return;
  }
  if (host_memory::has_room_for_mappings(2 * kSafeOpenings)) {
    openings().allowed = openings().count() + kSafeOpenings;
  } else {
    close_all(regions);
  }
}

void StoreWatch::make_way(const RegionTable& regions) {
  if (openings_ && openings_->allowed > kSafeOpenings && regions.size() + host_mappings() > kMaxRegions) {
    close_all(regions);
  }
}

void StoreWatch::close_all(const RegionTable& regions) {
  if (std::exchange(openings_, nullptr)) {
    std::ranges::for_each(regions.all(), [this](const Region& region) { on_mapped(region); });
  }
}

// To close all of a large mapping to loads at each sync would take the host far longer than the sync.
void StoreWatch::close_to_stores(const RegionTable& regions) {
  openings_->made_in_this_round = 0;
  for (const auto& run : std::exchange(openings_->for_this_round, {})) {
    for (const Region& region : regions.overlapping({run.lower(), run.upper()})) {
      if (const Range part = region.range.within({run.lower(), run.upper()}); is_at_hand(region, part)) {
        host_memory::protect(part, without_stores(region));
      } else {
        on_mapped(region.over(part));
      }
    }
  }
}

void StoreWatch::close_lost_pages(const Region& region, uint64_t first_loss, const LostPages& lost) {
  for (uint64_t loss = first_loss; loss < lost.count; ++loss) {
    const Range part = region.addresses_of(region.file->offsets_of_cached(lost.latest[loss % lost.latest.size()]));
    if (!part.empty()) {
      on_mapped(region.over(part));
    }
  }
}

void StoreWatch::catch_up(const RegionTable& regions, uint64_t round, const LostPages& lost) {
  if (std::exchange(round_, round) == round) {
    return;
  }
  const uint64_t first_loss = std::exchange(losses_seen_, lost.count);
  if (!openings_ || lost.count - first_loss > lost.latest.size()) {
    return close_all(regions);
  }
  close_to_stores(regions);
  if (first_loss == lost.count) {
    return;
  }
  for (const Region& region : regions.all()) {
    if (watches_loads(region)) {
      close_lost_pages(region, first_loss, lost);
    }
  }
  note_opening(regions);  // Each may have split one.
}

}  // namespace simclock::machine
