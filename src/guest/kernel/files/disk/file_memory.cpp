#include "guest/kernel/files/disk/file_memory.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/kernel/memory/locking.h"

namespace simclock::kernel {
namespace {

// How often the cache makes way for what the processes hold.
constexpr Duration kBetweenLooksAtMemory = 10ms;

// An eighth of the memory is always left to the kernel and the programs, and the cache always has a little.
uint64_t cache_capacity(uint64_t memory, uint64_t held_by_processes) {
  return std::max(memory - std::max(held_by_processes, memory / 8), memory / 32) / Pages::kBytesEach;
}

}  // namespace

PageCache& FileMemory::add_disk(Disk& disk) {
  const uint64_t given = kernel_.spec().disk_numbered(disks_.size()).cache / Pages::kBytesEach;
  disks_.push_back(&disk);
  if (given == 0 && !caches_.empty()) {
    return caches_.front();
  }
  PageCache& cache = caches_.emplace_back(given > 0 ? given : cache_capacity(total_memory(kernel_), 0));
  cache.on_loss = [this](Pages pages) { disks_[pages.disk()]->on_loss(pages); };
  cache.on_clean = [this](Pages pages) { disks_[pages.disk()]->on_clean(pages); };
  cache.find_locks = [this, &cache] { show_locks(kernel_, cache); };
  return cache;
}

void FileMemory::make_way_for_processes() {
  if (kernel_.now() < next_look_at_memory_) {
    return;
  }
  const bool follows_memory = has_memory_limit(kernel_) && kernel_.spec().disk.cache == 0;
  next_look_at_memory_ = follows_memory ? kernel_.now() + kBetweenLooksAtMemory : kNever;
  if (follows_memory) {
    caches_.front().resize(cache_capacity(total_memory(kernel_), memory_kept_from_cache(kernel_)));
  }
}

FileMemory::Totals FileMemory::totals() const {
  Totals totals;
  for (const PageCache& cache : caches_) {
    totals = {totals.cached + cache.count(), totals.active + cache.active_count(),
              totals.dirty + cache.dirty().count()};
  }
  return totals;
}

}  // namespace simclock::kernel
