#pragma once

// What a lock on memory means: it counts against RLIMIT_MEMLOCK, its pages are populated, and they stay in the cache.

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/disk/page_set.h"
#include "guest/machine/memory/region_table.h"

namespace simclock::kernel {

class PageCache;

// For VmLck.
uint64_t locked_bytes(const Process& process, machine::Range range = machine::kAllAddresses);
// Whether its limit allows any lock at all; that many more bytes, less those in `known` that are locked already; and
// all that it has mapped.
bool may_lock(const Process& process);
bool may_lock_more(const Process& process, uint64_t bytes, machine::Range known = {});
bool may_lock_all(Process& process);
// System V's segments count against the limit by themselves. These are all the bytes that its user would have locked.
bool may_lock_segments(const Process& process, uint64_t bytes);
// For a mapping that is about to be made, which mlockall may have ordered to be locked.
bool may_map_more(const Process& process, uint64_t bytes);

// Those of its pages that are locked whole. It waits for none, and passes over any that cannot be had.
void populate_locked(Thread& thread, machine::Range range);

// Those of its file that count against the guest's memory. A lock on fault is not charged for what was cached before.
void add_pages_charged_for(const machine::Region& region, PageSet& pages);
// Before they are unlocked or dropped.
void release_locked_pages(const Process& process, machine::Range range);
// Tells the cache of every locked page of a file.
void show_locks(Kernel& kernel, PageCache& cache);

}  // namespace simclock::kernel
