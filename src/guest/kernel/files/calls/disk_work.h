#pragma once

#include <sys/uio.h>

#include <optional>

#include "guest/kernel/files/file.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

// What a read or write still has to wait for once its bytes have moved.
struct DiskWork {
  Instant done;
  bool syncs = false;  // Then the file's sync is to be finished at that instant.
};

// O_DIRECT waits for the transfer, and a write with O_DSYNC for a sync as well. `flags` are those of pwritev2.
inline std::optional<DiskWork> begin_disk_work(File& file, Events direction, size_t count, int flags) {
  const bool syncs =
      direction == EPOLLOUT && ((file.status_flags & O_DSYNC) != 0 || (flags & (RWF_DSYNC | RWF_SYNC)) != 0);
  if (!syncs && (file.status_flags & O_DIRECT) == 0) [[likely]] {
    return std::nullopt;
  }
  auto* regular = dynamic_cast<RegularFile*>(file.node());
  if (regular == nullptr || regular->mount() != Mount::kDisk || count == 0) {
    return std::nullopt;
  }
  if (syncs) {
    return DiskWork{regular->begin_sync(), true};
  }
  if (direction == EPOLLOUT) {
    regular->take_dirty_bytes(count);
  }
  return DiskWork{regular->volume().begin_transfer(count)};
}

}  // namespace simclock::kernel
