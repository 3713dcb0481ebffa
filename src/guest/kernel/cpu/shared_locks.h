#pragma once

#include <algorithm>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// Whether another core runs a thread that may take the same locks as this one. Its bursts must then be short, or it
// would take a lock and release it again before the other could find it held.
inline bool may_contend_for_a_lock(Thread& thread) {
  const auto& memory = thread.process().memory;
  return std::ranges::any_of(thread.kernel().scheduler().cores(), [&](const Core& core) {
    if (core.current == nullptr || &core.current->thread == &thread) {
      return false;
    }
    const auto& others = core.current->thread.process().memory;
    return others == memory || (others && others->has_shared_memory() && memory->has_shared_memory());
  });
}

}  // namespace simclock::kernel
