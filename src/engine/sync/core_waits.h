#pragma once

#include <cstdint>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace simclock::engine {

// Linux's totals for a thread. They leave out what a hypervisor takes, and are zero if the system does not offer them.
struct CoreWaits {
  Duration queued{};  // Ready to run, while something else had the core.
  uint64_t turns = 0;

  static FileDescriptor file_of(int thread);
  static CoreWaits read_from(const FileDescriptor& file);

  [[nodiscard]] Duration lost_to_strangers_since(const CoreWaits& before) const;
  // Of a delay that the thread has met since `before`. It is all of it if there are no totals to tell.
  [[nodiscard]] Duration strangers_part_of(Duration delay, const CoreWaits& before) const;
};

}  // namespace simclock::engine
