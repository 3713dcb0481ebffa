#include <sys/signalfd.h>
#include <sys/syscall.h>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/signals/signal_syscalls.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

signalfd_siginfo to_record(const siginfo_t& info) {
  signalfd_siginfo record{};
  record.ssi_signo = info.si_signo;
  record.ssi_errno = info.si_errno;
  record.ssi_code = info.si_code;
  const bool tells_of_file = info.si_signo == SIGIO || info.si_signo >= kFirstRealtimeSignal ||
                             info.si_signo == SIGUSR1 || info.si_signo == SIGUSR2;
  if (info.si_code == SI_SIGIO || (tells_of_file && info.si_code >= POLL_IN && info.si_code <= POLL_HUP)) {
    record.ssi_band = info.si_band;
    record.ssi_fd = info.si_fd;
    return record;
  }
  if (info.si_code == SI_TIMER) {
    record.ssi_tid = info.si_timerid;
    record.ssi_overrun = info.si_overrun;
  } else {
    record.ssi_pid = info.si_pid;
    record.ssi_uid = info.si_uid;
  }
  if (info.si_code < 0) {
    record.ssi_int = info.si_int;
    record.ssi_ptr = reinterpret_cast<uint64_t>(info.si_ptr);
  } else if (info.si_signo == SIGCHLD) {
    record.ssi_status = info.si_status;
    record.ssi_utime = info.si_utime;
    record.ssi_stime = info.si_stime;
  }
  return record;
}

// As on Linux, it shows the signals of whichever thread reads or polls it, so a forked child sees its own.
class SignalFile final : public File {
 public:
  SignalFile(Kernel& kernel, int flags, SignalSet wanted) : File(flags), kernel_(kernel), wanted_(wanted) {
    kernel.processes().signal_arrivals.add(wake_forwarder_);
  }

  void set_wanted(SignalSet wanted) {
    wanted_ = wanted;
    waiters.notify(EPOLLIN);
  }

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override {
    if (buffer.remaining() < sizeof(signalfd_siginfo)) {
      return Errno{EINVAL};
    }
    size_t done = 0;
    for (; buffer.remaining() >= sizeof(signalfd_siginfo); done += sizeof(signalfd_siginfo)) {
      const std::optional<siginfo_t> info = take_signal(thread, wanted_);
      if (!info) {
        break;
      }
      TRY(buffer.copy_out(bytes_of(to_record(*info))));
    }
    return done > 0 ? Result<size_t>{done} : Errno{EAGAIN};
  }

  Events poll() override {
    Scheduler& scheduler = kernel_.scheduler();
    return !scheduler.idle() && (pending_signals(scheduler.current()) & wanted_) != 0 ? Events{EPOLLIN} : 0;
  }

  [[nodiscard]] std::string link_text() const override { return "anon_inode:[signalfd]"; }

 private:
  Kernel& kernel_;
  SignalSet wanted_;
  WakeForwarder wake_forwarder_{waiters};
};

SyscallResult sys_signalfd4(Thread& thread, int fd, UserPtr<SignalSet> set, size_t set_size, int flags) {
  const SignalSet wanted = TRY(read_signal_set(set, set_size));
  if ((flags & ~(SFD_CLOEXEC | SFD_NONBLOCK)) != 0) {
    return Errno{EINVAL};
  }
  if (fd == -1) {
    auto file = std::make_shared<SignalFile>(thread.kernel(), O_RDWR | (flags & SFD_NONBLOCK), wanted);
    return thread.add_file(std::move(file), (flags & SFD_CLOEXEC) != 0);
  }
  auto* file = dynamic_cast<SignalFile*>(TRY(thread.file(fd)));
  if (file == nullptr) {
    return Errno{EINVAL};
  }
  file->set_wanted(wanted);
  return fd;
}

SyscallResult sys_signalfd(Thread& thread, int fd, UserPtr<SignalSet> set, size_t set_size) {
  return sys_signalfd4(thread, fd, set, set_size, 0);
}

}  // namespace

void add_signalfd_syscalls(SyscallTable& table) {
  table.add<sys_signalfd>(SYS_signalfd);
  table.add<sys_signalfd4>(SYS_signalfd4);
}

}  // namespace simclock::kernel
