#include "guest/kernel/ipc/event_fd.h"

#include "guest/kernel/poll/events.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kMaxCount = UINT64_MAX - 1;

}  // namespace

Result<size_t> EventFd::read(Thread&, UserBuffer& buffer) {
  if (buffer.remaining() < sizeof count_) {
    return Errno{EINVAL};
  }
  if (count_ == 0) {
    return Errno{EAGAIN};
  }
  const uint64_t taken = semaphore_ ? 1 : count_;
  count_ -= taken;
  waiters.notify(EPOLLOUT);
  TRY(buffer.copy_out(bytes_of(taken)));
  return sizeof taken;
}

Result<size_t> EventFd::write(Thread&, UserBuffer& buffer) {
  uint64_t added = 0;
  if (buffer.remaining() != sizeof added) {
    return Errno{EINVAL};
  }
  TRY(buffer.copy_in(mutable_bytes_of(added)));
  if (added > kMaxCount) {
    return Errno{EINVAL};
  }
  if (added > kMaxCount - count_) {
    return Errno{EAGAIN};
  }
  count_ += added;
  waiters.notify(EPOLLIN);
  return sizeof added;
}

void EventFd::ring() {
  count_ += count_ < kMaxCount ? 1 : 0;
  waiters.notify(EPOLLIN);
}

Events EventFd::poll() { return events_if(count_ > 0, EPOLLIN) | events_if(count_ < kMaxCount, EPOLLOUT); }

}  // namespace simclock::kernel
