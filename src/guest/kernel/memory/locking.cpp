#include "guest/kernel/memory/locking.h"

#include <algorithm>
#include <vector>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/disk/page_cache.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/memory/populating.h"
#include "guest/kernel/memory/size_limits.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::AddressSpace;
using machine::MemoryLock;
using machine::Range;
using machine::Region;
using machine::RegionKind;

// Linux's vDSO cannot be locked.
Range lockable_part(const AddressSpace& memory, const Region& region) {
  return region.kind == RegionKind::kVdso ? Range{} : part_that_linux_maps(memory, region);
}

uint64_t size_of(Range range) { return range.empty() ? 0 : range.size(); }

uint64_t limit_of(const Process& process) {
  return process.credentials.has(CAP_IPC_LOCK) ? RLIM_INFINITY : process.limits[RLIMIT_MEMLOCK].rlim_cur;
}

MappedReads* locked_reads_of(const Region& region) {
  return region.lock != MemoryLock::kNone && region.file ? RegularFile::reads_of(*region.file) : nullptr;
}

// All of its file's pages if it is locked whole, and otherwise those that are among the `used`.
template <class Visit>
void for_each_locked_run(const Region& region, const PageSet& used, Visit visit) {
  const uint64_t length = RegularFile::behind(*region.file)->bytes_within(region.offset, region.range.size());
  const Pages pages = locked_reads_of(region)->pages().touched_by(region.offset, length);
  if (region.lock == MemoryLock::kWhole && region.protection != PROT_NONE) {
    visit(pages);
  } else {
    used.for_each_in(pages, visit);
  }
}

}  // namespace

uint64_t locked_bytes(const Process& process, Range range) {
  if (!process.memory) {
    return 0;
  }
  uint64_t bytes = 0;
  for (const Region& region : process.memory->regions().overlapping(range)) {
    bytes += region.lock != MemoryLock::kNone ? size_of(lockable_part(*process.memory, region).within(range)) : 0;
  }
  return bytes;
}

bool may_lock(const Process& process) { return limit_of(process) != 0; }

bool may_lock_more(const Process& process, uint64_t bytes, Range known) {
  const uint64_t limit = limit_of(process);
  return limit == RLIM_INFINITY ||
         (bytes <= limit && machine::page_ceil(bytes) + locked_bytes(process) - locked_bytes(process, known) <= limit);
}

bool may_lock_all(Process& process) {
  process.memory->count_pages();
  uint64_t bytes = 0;
  for (const Region& region : process.memory->regions().all()) {
    bytes += lockable_part(*process.memory, region).size();
  }
  return bytes <= limit_of(process);
}

bool may_lock_segments(const Process& process, uint64_t bytes) { return bytes <= limit_of(process); }

bool may_map_more(const Process& process, uint64_t bytes) {
  return process.memory->lock_of_new_mappings == MemoryLock::kNone || may_lock_more(process, bytes);
}

void populate_locked(Thread& thread, Range range) {
  const AddressSpace& memory = *thread.process().memory;
  for (const Region& region : memory.regions().overlapping(range)) {
    if (region.lock == MemoryLock::kWhole) {
      populate(thread, lockable_part(memory, region).within(range), Populating::kToKeep);
    }
  }
}

void add_pages_charged_for(const Region& region, PageSet& pages) {
  if (const MappedReads* reads = locked_reads_of(region)) {
    for_each_locked_run(region, reads->locked_by_faults, [&](Pages run) { pages.add(run); });
  }
}

void release_locked_pages(const Process& process, Range range) {
  for (const Region& region : process.memory->regions().overlapping(range)) {
    if (MappedReads* reads = locked_reads_of(region)) {
      const Range part = region.offsets_of(region.range.within(range));
      reads->locked_by_faults.remove(reads->pages().touched_by(part.start, part.size()));
    }
  }
}

void show_locks(Kernel& kernel, PageCache& cache) {
  const auto show = [&](const Region& region) {
    if (const MappedReads* reads = locked_reads_of(region)) {
      for_each_locked_run(region, reads->mapped_in(), [&](Pages run) { cache.lock(run); });
    }
  };
  for (const Process* process : kernel.processes().all()) {
    if (process->memory) {
      std::ranges::for_each(process->memory->regions().all(), show);
    }
  }
}

}  // namespace simclock::kernel
