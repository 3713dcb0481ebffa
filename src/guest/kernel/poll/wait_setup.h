#pragma once

// What epoll_wait, poll and select do alike before they look at any file.

#include <cstdint>
#include <ctime>

#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/core/clocks.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

inline Duration timeout_from_milliseconds(int milliseconds) {
  return milliseconds < 0 ? kForever : std::chrono::milliseconds(milliseconds);
}

// A null pointer means no limit.
template <class TimeValue>
Result<Duration> read_timeout(UserPtr<TimeValue> timeout) {
  return timeout ? read_duration(timeout) : kForever;
}

inline void start_timeout(Thread& thread, Duration timeout) {
  if (!thread.call.retried && timeout < kForever) {
    thread.call.deadline = thread.kernel().after(timeout);
  }
}

inline Status use_signal_mask(Thread& thread, UserPtr<uint64_t> mask, size_t mask_size) {
  if (!mask || thread.call.retried) {
    return {};
  }
  if (mask_size != sizeof(uint64_t)) {
    return Errno{EINVAL};
  }
  thread.use_signal_mask_for_call(TRY(mask.read()));
  return {};
}

// For a call that has too many arguments to take the two apart.
struct SignalMaskArgument {
  UserPtr<uint64_t> mask;
  size_t size = 0;
};

}  // namespace simclock::kernel
