#pragma once

#include <cstdint>

#include "base/time.h"
#include "guest/kernel/files/disk/pages.h"

namespace simclock::kernel {

// What a call still needs of the disk, in the order in which it is done. Only time is at stake: bytes move at once.
struct DiskWork {
  Pages to_write;              // Those of them that are dirty.
  uint64_t backlog_pages = 0;  // As many dirty pages of any files.
  uint64_t direct_bytes = 0;
  Pages to_read;  // Those of them that hold data and are not cached.
  bool flush = false;
  bool failed = false;                // Then nothing else is left to do.
  Instant answered = Instant::min();  // The last answer to what has been submitted.

  [[nodiscard]] bool has_transfers() const {
    return !to_write.empty() || backlog_pages > 0 || direct_bytes > 0 || !to_read.empty();
  }
};

}  // namespace simclock::kernel
