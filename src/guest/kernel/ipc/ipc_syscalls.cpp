#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include "guest/kernel/core/clocks.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/ipc/descriptor_pair.h"
#include "guest/kernel/ipc/event_fd.h"
#include "guest/kernel/ipc/pipe.h"
#include "guest/kernel/ipc/splice.h"
#include "guest/kernel/ipc/timer_fd.h"
#include "guest/kernel/ipc/unnamed_pipes.h"
#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {
namespace {

SyscallResult sys_pipe2(Thread& thread, UserPtr<DescriptorPair> result, int flags) {
  if ((flags & ~(O_CLOEXEC | O_NONBLOCK | O_DIRECT)) != 0) {
    return Errno{EINVAL};
  }
  const std::shared_ptr<Fifo> node = new_pipe_node(thread.process());
  auto reader = std::make_shared<PipeEnd>(thread.process(), node, O_RDONLY | (flags & O_NONBLOCK));
  auto writer = std::make_shared<PipeEnd>(thread.process(), node, O_WRONLY | (flags & ~O_CLOEXEC));
  return add_descriptor_pair(thread, std::move(reader), std::move(writer), (flags & O_CLOEXEC) != 0, result);
}

SyscallResult sys_pipe(Thread& thread, UserPtr<DescriptorPair> result) { return sys_pipe2(thread, result, 0); }

SyscallResult sys_eventfd2(Thread& thread, uint32_t count, int flags) {
  if ((flags & ~(EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)) != 0) {
    return Errno{EINVAL};
  }
  auto file = std::make_shared<EventFd>(count, (flags & EFD_SEMAPHORE) != 0, flags & EFD_NONBLOCK);
  return thread.add_file(std::move(file), (flags & EFD_CLOEXEC) != 0);
}

SyscallResult sys_eventfd(Thread& thread, uint32_t count) { return sys_eventfd2(thread, count, 0); }

SyscallResult sys_timerfd_create(Thread& thread, int clock, int flags) {
  const bool known_clock = clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME;
  if (!known_clock || (flags & ~(TFD_CLOEXEC | TFD_NONBLOCK)) != 0) {
    return Errno{EINVAL};
  }
  auto file = std::make_shared<TimerFd>(thread.kernel(), clock, flags & TFD_NONBLOCK);
  return thread.add_file(std::move(file), (flags & TFD_CLOEXEC) != 0);
}

Result<TimerFd*> find_timer(Thread& thread, int fd) {
  auto* timer = dynamic_cast<TimerFd*>(TRY(thread.file(fd)));
  return timer != nullptr ? Result<TimerFd*>(timer) : Errno{EINVAL};
}

// Nothing can set a guest's clock, so TFD_TIMER_CANCEL_ON_SET has nothing to do.
SyscallResult sys_timerfd_settime(Thread& thread, int fd, int flags, UserPtr<itimerspec> wanted,
                                  UserPtr<itimerspec> previous) {
  const itimerspec setting = TRY(wanted.read());
  const Duration value = TRY(to_duration(setting.it_value));
  const Duration interval = TRY(to_duration(setting.it_interval));
  if ((flags & ~(TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET)) != 0) {
    return Errno{EINVAL};
  }
  TimerFd* timer = TRY(find_timer(thread, fd));
  const itimerspec before = timer->setting();
  timer->arm(value, interval, (flags & TFD_TIMER_ABSTIME) != 0, (flags & TFD_TIMER_CANCEL_ON_SET) != 0);
  return previous ? previous.write(before) : Status{};
}

SyscallResult sys_timerfd_gettime(Thread& thread, int fd, UserPtr<itimerspec> result) {
  return result.write(TRY(find_timer(thread, fd))->setting());
}

}  // namespace

void add_ipc_syscalls(SyscallTable& table) {
  add_splice_syscalls(table);
  table.add<sys_pipe>(SYS_pipe);
  table.add<sys_pipe2>(SYS_pipe2);
  table.add<sys_eventfd>(SYS_eventfd);
  table.add<sys_eventfd2>(SYS_eventfd2);
  table.add<sys_timerfd_create>(SYS_timerfd_create);
  table.add<sys_timerfd_settime>(SYS_timerfd_settime);
  table.add<sys_timerfd_gettime>(SYS_timerfd_gettime);
}

}  // namespace simclock::kernel
