#include <sys/syscall.h>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/system/proc.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/signals/signal_syscalls.h"

namespace simclock::kernel {
namespace {

// Readable once its process has exited.
class PidFile final : public File {
 public:
  PidFile(Process& process, int flags) : File(O_RDWR | flags), kernel_(process.kernel()), pid_(process.pid) {
    process.exit_waiters.add(wake_forwarder_);
  }

  [[nodiscard]] int pid() const { return pid_; }

  Events poll() override {
    const Process* process = kernel_.processes().find(pid_);
    return pid_ != kInitPid && (process == nullptr || process->zombie()) ? EPOLLIN | EPOLLRDNORM : 0;
  }

  [[nodiscard]] std::string link_text() const override { return "anon_inode:[pidfd]"; }

 private:
  Kernel& kernel_;
  int pid_;
  WakeForwarder wake_forwarder_{waiters};
};

SyscallResult sys_pidfd_open(Thread& thread, int pid, int flags) {
  if (pid <= 0 || (flags & ~O_NONBLOCK) != 0) {
    return Errno{EINVAL};
  }
  Process& target = *TRY(find_process(thread, pid));
  return target.pid == pid ? open_pidfd(thread, target, flags) : Errno{EINVAL};
}

SyscallResult sys_pidfd_send_signal(Thread& thread, int fd, int signal, UserPtr<siginfo_t> details, int flags) {
  if (flags != 0) {
    return Errno{EINVAL};
  }
  // An open /proc/PID will do as well.
  const int folders_pid = pid_of_proc_folder(TRY(thread.file(fd))->node());
  const int pid = folders_pid != 0 ? folders_pid : TRY(pid_of_pidfd(thread, fd));
  if (details && TRY(details.read()).si_signo != signal) {
    return Errno{EINVAL};
  }
  return send_signal_as_user(thread.process(), *TRY(find_process(thread, pid)), signal, details);
}

SyscallResult sys_pidfd_getfd(Thread& thread, int fd, int wanted, int flags) {
  if (flags != 0) {
    return Errno{EINVAL};
  }
  const int pid = TRY(pid_of_pidfd(thread, fd));
  const Process& target = *TRY(find_process(thread, pid));
  if (!may_inspect(thread.process(), target)) {
    return Errno{EPERM};
  }
  if (target.zombie()) {
    return Errno{ESRCH};
  }
  return thread.add_file(TRY(target.descriptors->share_any(wanted)), true);
}

}  // namespace

Result<int> open_pidfd(Thread& caller, Process& target, int flags) {
  return caller.add_file(std::make_shared<PidFile>(target, flags), true);
}

Result<int> pid_of_pidfd(Thread& caller, int fd) {
  const auto* file = dynamic_cast<PidFile*>(TRY(caller.file(fd)));
  return file != nullptr ? Result<int>{file->pid()} : Errno{EBADF};
}

void add_pidfd_syscalls(SyscallTable& table) {
  table.add<sys_pidfd_open>(SYS_pidfd_open);
  table.add<sys_pidfd_send_signal>(SYS_pidfd_send_signal);
  table.add<sys_pidfd_getfd>(SYS_pidfd_getfd);
}

}  // namespace simclock::kernel
