// close, dup, fcntl and ioctl.

#include <linux/close_range.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <tuple>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/signal_owner.h"

namespace simclock::kernel {
namespace {

SyscallResult sys_close(Thread& thread, int fd) {
  CallState& call = thread.call;
  if (!call.retried) {
    call.file = TRY(thread.descriptors().share_any(fd));
    TRY(thread.descriptors().close(thread.process(), fd));
  }
  const Duration patience = call.file.use_count() == 1 ? call.file->linger() : 0ns;
  if (patience == 0ns || thread.deadline_passed() || thread.signal_pending()) {
    call.file.reset();
    return 0;
  }
  call.deadline = std::min(call.deadline, thread.kernel().after(patience));
  call.on_stop = OnStop::kSucceed;
  thread.wait_on(call.file->waiters);
  return thread.block();
}

SyscallResult sys_close_range(Thread& thread, uint32_t first, uint32_t last, uint32_t flags) {
  TRY(check_flags(flags, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC));
  if (first > last) {
    return Errno{EINVAL};
  }
  Process& process = thread.process();
  if ((flags & CLOSE_RANGE_UNSHARE) != 0) {
    process.descriptors = std::make_shared<DescriptorTable>(*process.descriptors);
  }
  DescriptorTable& table = *process.descriptors;
  for (int64_t fd = first; fd <= last && fd < table.end(); ++fd) {
    if ((flags & CLOSE_RANGE_CLOEXEC) != 0) {
      table.set_close_on_exec(static_cast<int>(fd), true);
    } else {
      std::ignore = table.close(process, static_cast<int>(fd));
    }
  }
  return 0;
}

bool within_limit(Thread& thread, int fd) {
  return fd >= 0 && static_cast<rlim_t>(fd) < thread.process().limits[RLIMIT_NOFILE].rlim_cur;
}

SyscallResult duplicate(Thread& thread, int fd, bool close_on_exec, int at_least) {
  return thread.descriptors().add(thread.process(), TRY(thread.descriptors().share_any(fd)), close_on_exec, at_least);
}

SyscallResult sys_dup(Thread& thread, int fd) { return duplicate(thread, fd, false, 0); }

SyscallResult sys_dup3(Thread& thread, int fd, int new_fd, int flags) {
  TRY(check_flags(flags, O_CLOEXEC));
  if (fd == new_fd) {
    return Errno{EINVAL};
  }
  if (!within_limit(thread, new_fd)) {
    return Errno{EBADF};
  }
  thread.descriptors().replace(thread.process(), new_fd, TRY(thread.descriptors().share_any(fd)), flags != 0);
  return new_fd;
}

SyscallResult sys_dup2(Thread& thread, int fd, int new_fd) {
  if (fd != new_fd) {
    return sys_dup3(thread, fd, new_fd, 0);
  }
  TRY(thread.descriptors().share_any(fd));
  return fd;
}

void set_status_flags(File& file, int mask, int flags) {
  file.status_flags = (file.status_flags & ~mask) | (flags & mask);
}

void set_async(Thread& thread, int fd, File& file, bool on) {
  if (on != ((file.status_flags & O_ASYNC) != 0) && file.can_signal()) {
    file.status_flags ^= O_ASYNC;
    SignalOwner::of(file, thread.kernel()).descriptor = on ? fd : -1;
  }
}

Status change_status_flags(Thread& thread, int fd, File& file, int flags) {
  const Node* node = file.node();
  if ((flags & ~file.status_flags & O_NOATIME) != 0 && node != nullptr &&
      !node->owned_by(thread.process().credentials)) {
    return Errno{EPERM};
  }
  if ((flags & O_DIRECT) != 0 && !is_fifo(file) && (node == nullptr || !takes_direct_io(*node))) {
    return Errno{EINVAL};
  }
  set_status_flags(file, O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME, flags);
  set_async(thread, fd, file, (flags & O_ASYNC) != 0);
  return {};
}

Status set_owner(Thread& thread, File& file, f_owner_ex owner) {
  return SignalOwner::of(file, thread.kernel()).set_owner(thread.process(), owner);
}

Status set_signal_target(Thread& thread, File& file, int target) {
  return target == INT_MIN ? Errno{EINVAL}
                           : set_owner(thread, file, {target < 0 ? F_OWNER_PGRP : F_OWNER_PID, abs(target)});
}

SyscallResult control_open_file(Thread& thread, int fd, int command, uint64_t argument) {
  File& file = *TRY(thread.file(fd));
  const auto number = static_cast<int>(argument);
  switch (command) {
    case F_SETFL:
      return change_status_flags(thread, fd, file, number);
    case F_GETOWN:
      return SignalOwner::of(file, thread.kernel()).target();
    case F_SETOWN:
      return set_signal_target(thread, file, number);
    case F_GETOWN_EX:
      return UserPtr<f_owner_ex>{argument}.write(SignalOwner::of(file, thread.kernel()).owner());
    case F_SETOWN_EX:
      return set_owner(thread, file, TRY(UserPtr<f_owner_ex>{argument}.read()));
    case F_GETSIG:
      return SignalOwner::of(file, thread.kernel()).signal;
    case F_SETSIG:
      if (number < 0 || number >= NSIG) {
        return Errno{EINVAL};
      }
      SignalOwner::of(file, thread.kernel()).signal = number;
      return 0;
    case F_GETPIPE_SZ:
    case F_SETPIPE_SZ:
      return is_fifo(file) ? file.fcntl(thread, command, argument) : Errno{EBADF};
    case F_ADD_SEALS:
      return file.open_for_writing() ? file.fcntl(thread, command, argument) : Errno{EPERM};
    case F_GETLEASE:
      return F_UNLCK;
    case F_SETLEASE:
    case F_NOTIFY:
      thread.kernel().warn("fcntl: leases and F_NOTIFY are not supported");
      return Errno{EINVAL};
    default:
      return file.fcntl(thread, command, argument);
  }
}

SyscallResult control_descriptor(Thread& thread, int fd, int command, int number) {
  DescriptorTable& table = thread.descriptors();
  const File* file = table.find(fd);
  if (file == nullptr) {
    return Errno{EBADF};
  }
  switch (command) {
    case F_GETFL:
      return file->status_flags;
    case F_GETFD:
      return table.closes_on_exec(fd) ? FD_CLOEXEC : 0;
    case F_SETFD:
      table.set_close_on_exec(fd, (number & FD_CLOEXEC) != 0);
      return 0;
    default:
      return within_limit(thread, number) ? duplicate(thread, fd, command == F_DUPFD_CLOEXEC, number) : Errno{EINVAL};
  }
}

SyscallResult sys_fcntl(Thread& thread, int fd, int command, uint64_t argument) {
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
    case F_GETFD:
    case F_SETFD:
    case F_GETFL:
      return control_descriptor(thread, fd, command, static_cast<int>(argument));
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_GETLK:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      return control_record_lock(thread, fd, command, {argument});
    default:
      return control_open_file(thread, fd, command, argument);
  }
}

SyscallResult sys_ioctl(Thread& thread, int fd, uint32_t request, uint64_t argument) {
  File& file = *TRY(thread.file(fd));
  const UserPtr<int> number{argument};
  switch (request) {
    case FIOCLEX:
    case FIONCLEX:
      thread.descriptors().set_close_on_exec(fd, request == FIOCLEX);
      return 0;
    case FIONBIO:
      set_status_flags(file, O_NONBLOCK, TRY(number.read()) != 0 ? ~0 : 0);
      return 0;
    case FIOASYNC: {
      const bool on = TRY(number.read()) != 0;
      set_async(thread, fd, file, on);
      return on == ((file.status_flags & O_ASYNC) != 0) ? Status{} : Errno{ENOTTY};
    }
    case FICLONE:
    case FICLONERANGE:
      return Errno{EOPNOTSUPP};
    case FIOSETOWN:
    case SIOCSPGRP:
      return file.as_socket() != nullptr ? set_signal_target(thread, file, TRY(number.read())) : Errno{ENOTTY};
    case FIOGETOWN:
    case SIOCGPGRP:
      return file.as_socket() != nullptr ? number.write(SignalOwner::of(file, thread.kernel()).target())
                                         : Errno{ENOTTY};
    default:
      return file.ioctl(thread, request, argument);
  }
}

}  // namespace

void add_descriptor_calls(SyscallTable& table) {
  table.add<sys_close>(SYS_close);
  table.add<sys_close_range>(SYS_close_range);
  table.add<sys_dup>(SYS_dup);
  table.add<sys_dup2>(SYS_dup2);
  table.add<sys_dup3>(SYS_dup3);
  table.add<sys_fcntl>(SYS_fcntl);
  table.add<sys_ioctl>(SYS_ioctl);
}

}  // namespace simclock::kernel
