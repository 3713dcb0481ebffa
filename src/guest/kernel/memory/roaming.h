#pragma once

#include "guest/kernel/core/thread.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {

// For a process that keeps to its yard: whether this thread's next step could need more.
[[nodiscard]] bool may_outgrow_yard(Thread& thread);

// The call may have to go on in a new host process. It is put off even if there is no move, so that no guest can tell.
inline SyscallResult roam_and_try_again(Thread& thread) {
  thread.process().memory->roam();
  thread.call.deadline = thread.kernel().now();
  return thread.block(OnSignal::kIgnore);
}

}  // namespace simclock::kernel
