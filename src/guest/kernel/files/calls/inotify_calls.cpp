#include <sys/inotify.h>
#include <sys/syscall.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/inotify.h"

namespace simclock::kernel {
namespace {

Result<Inotify*> find_inotify(Thread& thread, int fd) {
  auto* inotify = dynamic_cast<Inotify*>(TRY(thread.file(fd)));
  return inotify != nullptr ? Result<Inotify*>(inotify) : Errno{EINVAL};
}

SyscallResult sys_inotify_init1(Thread& thread, int flags) {
  TRY(check_flags(flags, IN_CLOEXEC | IN_NONBLOCK));
  return thread.add_file(std::make_shared<Inotify>(flags & IN_NONBLOCK), (flags & IN_CLOEXEC) != 0);
}

SyscallResult sys_inotify_init(Thread& thread) { return sys_inotify_init1(thread, 0); }

SyscallResult sys_inotify_add_watch(Thread& thread, int fd, UserString path, uint32_t mask) {
  Inotify& inotify = *TRY(find_inotify(thread, fd));
  constexpr uint32_t kKnown = IN_ALL_EVENTS | IN_UNMOUNT | IN_Q_OVERFLOW | IN_IGNORED | IN_ONLYDIR | IN_DONT_FOLLOW |
                              IN_EXCL_UNLINK | IN_MASK_ADD | IN_MASK_CREATE | IN_ISDIR | IN_ONESHOT;
  TRY(check_flags(mask, kKnown));
  if (mask == 0 || ((mask & IN_MASK_ADD) != 0 && (mask & IN_MASK_CREATE) != 0)) {
    return Errno{EINVAL};
  }
  const auto node = TRY(find_node(thread, AT_FDCWD, path, (mask & IN_DONT_FOLLOW) != 0 ? AT_SYMLINK_NOFOLLOW : 0));
  if ((mask & IN_ONLYDIR) != 0 && !node->is_folder()) {
    return Errno{ENOTDIR};
  }
  TRY(node->check_access(thread.process().credentials, R_OK));
  return inotify.watch(node, mask);
}

SyscallResult sys_inotify_rm_watch(Thread& thread, int fd, int watch) {
  return TRY(find_inotify(thread, fd))->unwatch(watch);
}

}  // namespace

void add_inotify_calls(SyscallTable& table) {
  table.add<sys_inotify_init>(SYS_inotify_init);
  table.add<sys_inotify_init1>(SYS_inotify_init1);
  table.add<sys_inotify_add_watch>(SYS_inotify_add_watch);
  table.add<sys_inotify_rm_watch>(SYS_inotify_rm_watch);
}

}  // namespace simclock::kernel
