#pragma once

// The memory of a whole guest: the private pages that its processes have touched, and what its pipes and Unix
// sockets hold, against its `memory`.

#include <cstdint>

#include "guest/kernel/core/kernel.h"

namespace simclock::kernel {

[[nodiscard]] bool has_memory_limit(const Kernel& kernel);
// Under `cpu: free` and with no limit, nothing hangs on a count of pages, so none is made until a program asks.
[[nodiscard]] inline bool counts_pages(const Kernel& kernel) {
  return kernel.spec().cpu.model != scenario::Cpu::Model::kFree || has_memory_limit(kernel);
}

// What programs are told, even if there is no limit.
[[nodiscard]] uint64_t total_memory(const Kernel& kernel);
[[nodiscard]] uint64_t used_memory(Kernel& kernel);
// That, and the files in memory.
[[nodiscard]] uint64_t memory_kept_from_cache(Kernel& kernel);

// In bytes, for /proc/meminfo and sysinfo. The last four add up to the first.
struct MemoryShares {
  uint64_t total = 0;
  uint64_t used = 0;
  uint64_t in_memory_files = 0;  // Those of /dev/shm and /run, and all other shared memory.
  uint64_t cached = 0;
  uint64_t free = 0;
};
[[nodiscard]] MemoryShares share_out_memory(Kernel& kernel);

// After a file in memory has got pages, or has outlasted a process. They count against the limit.
void note_pages_in_memory(Kernel& kernel);

// While the guest is over its limit, kills the process that holds most, as Linux's OOM killer does.
void enforce_memory_limit(Kernel& kernel);

}  // namespace simclock::kernel
