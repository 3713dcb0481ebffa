#pragma once

#include "guest/kernel/core/thread.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {

// The call goes on in the new host process. It is put off even if there is no move, so that no guest can tell.
inline SyscallResult roam_and_try_again(Thread& thread) {
  thread.process().memory->roam();
  thread.call.deadline = thread.kernel().now();
  return thread.block(OnSignal::kIgnore);
}

}  // namespace simclock::kernel
