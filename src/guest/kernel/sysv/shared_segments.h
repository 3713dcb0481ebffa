#pragma once

#include <sys/shm.h>

#include <map>
#include <memory>

#include "guest/kernel/core/syscall.h"
#include "guest/machine/mappable.h"

namespace simclock::kernel {

// One guest's System V shared memory.
struct SharedSegments {
  struct Segment {
    shmid_ds status{};
    uint64_t inode = 0;
    std::shared_ptr<machine::Mappable> contents;  // Null once it is removed: then its mappings alone keep it.
    std::weak_ptr<machine::Mappable> attached_contents;
  };

  std::map<int, Segment> by_id;
  int next_id = 0;
};

void add_shared_segment_syscalls(SyscallTable& table);

}  // namespace simclock::kernel
