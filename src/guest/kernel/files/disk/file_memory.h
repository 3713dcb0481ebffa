#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "base/time.h"
#include "guest/kernel/files/disk/page_cache.h"

namespace simclock::kernel {

class Disk;
class Kernel;

// What a guest's memory holds of all its disks. They share one page cache, but for those that are given their own.
class FileMemory {
 public:
  explicit FileMemory(Kernel& kernel) : kernel_(kernel) {}

  // Call it for each disk in turn. Gives the cache that the disk is to use.
  PageCache& add_disk(Disk& disk);
  // Unless the shared cache has been given a size.
  void make_way_for_processes();

  // In pages, over all the caches.
  struct Totals {
    uint64_t cached = 0;
    uint64_t active = 0;
    uint64_t dirty = 0;
  };
  [[nodiscard]] Totals totals() const;

  uint64_t most_locked_bytes = 0;  // What was last counted, and all that may have been locked since.
  // When the OOM killer last struck, and what the files in memory held then.
  struct {
    Instant at = Instant::min();
    uint64_t bytes = 0;
  } last_oom_kill;
  uint64_t major_faults = 0;  // Since the last boot.
  PageSet mapped;             // Of files whose mappings wait for their pages.

 private:
  Kernel& kernel_;
  std::vector<Disk*> disks_;
  std::list<PageCache> caches_;  // The shared one is first.
  Instant next_look_at_memory_;
};

}  // namespace simclock::kernel
