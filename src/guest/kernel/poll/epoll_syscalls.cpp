#include "guest/kernel/poll/epoll_syscalls.h"

#include <sys/syscall.h>

#include <climits>
#include <typeinfo>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/poll/epoll.h"
#include "guest/kernel/poll/wait_setup.h"

namespace simclock::kernel {
namespace {

constexpr int kMaxEvents = INT_MAX / sizeof(epoll_event);

Result<Epoll*> as_epoll(File* file) {
  if (typeid(*file) != typeid(Epoll)) {
    return Errno{EINVAL};
  }
  return static_cast<Epoll*>(file);
}

SyscallResult sys_epoll_create1(Thread& thread, int flags) {
  if ((flags & ~EPOLL_CLOEXEC) != 0) {
    return Errno{EINVAL};
  }
  return thread.add_file(std::make_shared<Epoll>(), flags != 0);
}

SyscallResult sys_epoll_create(Thread& thread, int size) {
  return size > 0 ? sys_epoll_create1(thread, 0) : Errno{EINVAL};
}

SyscallResult sys_epoll_ctl(Thread& thread, int set_fd, int operation, int fd, UserPtr<epoll_event> event) {
  const epoll_event interest = operation == EPOLL_CTL_DEL ? epoll_event{} : TRY(event.read());
  File* set_file = TRY(thread.file(set_fd));
  File* file = TRY(thread.file(fd));
  if (!file->pollable()) {
    return Errno{EPERM};
  }
  if (file == set_file) {
    return Errno{EINVAL};
  }
  Epoll* set = TRY(as_epoll(set_file));
  switch (operation) {
    case EPOLL_CTL_ADD:
      return set->add(fd, *file, interest);
    case EPOLL_CTL_MOD:
      return set->modify(fd, *file, interest);
    case EPOLL_CTL_DEL:
      return set->remove(fd, *file);
    default:
      return Errno{EINVAL};
  }
}

bool wait_again(Thread& thread) {
  auto& set = static_cast<Epoll&>(*thread.call.file);
  const bool nothing_ready = set.poll() == 0;
  if (nothing_ready) {
    set.add_sleeper(thread);
  }
  return nothing_ready;
}

SyscallResult wait_for_events(Thread& thread, int fd, UserPtr<epoll_event> events, int limit, Duration timeout) {
  if (limit <= 0 || limit > kMaxEvents) {
    return Errno{EINVAL};
  }
  if (thread.call.was_stopped && thread.call.saved_mask) [[unlikely]] {
    return thread.block(OnSignal::kInterrupt);
  }
  Epoll* set = TRY(as_epoll(TRY(thread.file(fd))));
  const int count = TRY(set->collect(thread.descriptors(), events, limit));
  thread.kernel().charge(&scenario::Profile::polled_file, count);
  if (count > 0 || timeout == 0ns || thread.deadline_passed()) {
    return count;
  }
  if (!thread.call.retried) {
    start_timeout(thread, timeout);
    thread.call.file = *thread.share_file(fd);
  }
  set->add_sleeper(thread);
  thread.call.on_stop = OnStop::kInterrupt;
  return thread.block(OnSignal::kInterrupt, wait_again);
}

SyscallResult sys_epoll_wait(Thread& thread, int fd, UserPtr<epoll_event> events, int limit, int milliseconds) {
  return wait_for_events(thread, fd, events, limit, timeout_from_milliseconds(milliseconds));
}

SyscallResult sys_epoll_pwait(Thread& thread, int fd, UserPtr<epoll_event> events, int limit, int milliseconds,
                              UserPtr<uint64_t> mask, size_t mask_size) {
  TRY(use_signal_mask(thread, mask, mask_size));
  return sys_epoll_wait(thread, fd, events, limit, milliseconds);
}

SyscallResult sys_epoll_pwait2(Thread& thread, int fd, UserPtr<epoll_event> events, int limit,
                               UserPtr<timespec> timeout, UserPtr<uint64_t> mask, size_t mask_size) {
  const Duration span = TRY(read_timeout(timeout));
  TRY(use_signal_mask(thread, mask, mask_size));
  return wait_for_events(thread, fd, events, limit, span);
}

}  // namespace

void add_epoll_syscalls(SyscallTable& table) {
  table.add<sys_epoll_create>(SYS_epoll_create);
  table.add<sys_epoll_create1>(SYS_epoll_create1);
  table.add<sys_epoll_ctl>(SYS_epoll_ctl);
  table.add<sys_epoll_wait>(SYS_epoll_wait);
  table.add<sys_epoll_pwait>(SYS_epoll_pwait);
  table.add<sys_epoll_pwait2>(SYS_epoll_pwait2);
}

}  // namespace simclock::kernel
