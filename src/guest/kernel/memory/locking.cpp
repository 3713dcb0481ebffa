#include "guest/kernel/memory/locking.h"

#include <algorithm>
#include <vector>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/disk/page_cache.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/memory/populating.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::AddressSpace;
using machine::MemoryLock;
using machine::Range;
using machine::Region;
using machine::RegionKind;

// Linux maps a stack only as far as it has grown, where ours is there up to its limit. Its vDSO cannot be locked.
Range lockable_part(const AddressSpace& memory, const Region& region) {
  constexpr uint64_t kFirstStackBytes = 132 * machine::kKiB;
  if (region.kind != RegionKind::kStack) {
    return region.kind == RegionKind::kVdso ? Range{} : region.range;
  }
  std::vector<Range> touched;
  memory.touched.append_runs_in(region.range, touched);
  const uint64_t reached = touched.empty() ? region.range.end : touched.front().start;
  return region.range.within({std::min(reached, region.range.end - kFirstStackBytes), region.range.end});
}

uint64_t size_of(Range range) { return range.empty() ? 0 : range.size(); }

uint64_t limit_of(const Process& process) {
  return process.credentials.privileged() ? RLIM_INFINITY : process.limits[RLIMIT_MEMLOCK].rlim_cur;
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

void show_locks(Kernel& kernel, PageCache& cache) {
  const auto show = [&](const Region& region) {
    const MappedReads* reads =
        region.lock != MemoryLock::kNone && region.file ? RegularFile::reads_of(*region.file) : nullptr;
    if (reads == nullptr) {
      return;
    }
    const Pages pages = reads->pages().touched_by(region.offset, region.range.size());
    if (region.lock == MemoryLock::kWhole && region.protection != PROT_NONE) {
      cache.lock(pages);
    } else {
      reads->mapped_in().for_each_in(pages, [&](Pages run) { cache.lock(run); });
    }
  };
  for (const Process* process : kernel.processes().all()) {
    if (process->memory) {
      std::ranges::for_each(process->memory->regions().all(), show);
    }
  }
}

}  // namespace simclock::kernel
