#pragma once

#include <sys/shm.h>

#include <memory>

#include "guest/kernel/core/syscall.h"
#include "guest/machine/mappable.h"

namespace simclock::kernel {

class Kernel;

// A segment of System V shared memory.
struct SharedSegment {
  ipc_perm& permissions() { return status.shm_perm; }

  shmid_ds status{};
  uint64_t inode = 0;
  uint32_t locker = 0;                          // While it is locked, the real user against whose limit it counts.
  std::shared_ptr<machine::Mappable> contents;  // Null once it is removed: then its mappings alone keep it.
  std::weak_ptr<machine::Mappable> attached_contents;
};

// Drops those that are removed and unused, and brings the others' counts of attachments up to date.
void refresh_segments(Kernel& kernel);

void add_shared_segment_syscalls(SyscallTable& table);

}  // namespace simclock::kernel
