// The calls that send signals.

#include <sys/syscall.h>

#include <climits>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/signals/signal_syscalls.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

bool may_signal(const Process& sender, const Process& target, int signal) {
  const Credentials& from = sender.credentials;
  const auto is_senders = [&](uint32_t uid) { return uid == from.uid || uid == from.effective_uid; };
  return from.has(CAP_KILL) || is_senders(target.credentials.uid) || is_senders(target.credentials.saved_uid) ||
         (signal == SIGCONT && sender.session == target.session);
}

Status check_sending(const Process& sender, const Process& target, const PendingSignals& queue, const siginfo_t& info) {
  if (info.si_signo != 0 && !is_signal(info.si_signo)) {
    return Errno{EINVAL};
  }
  if (!may_signal(sender, target, info.si_signo)) {
    return Errno{EPERM};
  }
  if (info.si_signo >= kFirstRealtimeSignal && queue.queue().size() >= target.limits[RLIMIT_SIGPENDING].rlim_cur) {
    return Errno{EAGAIN};
  }
  return {};
}

Result<siginfo_t> info_to_send(const Process& sender, const Process& target, int signal, int code,
                               UserPtr<siginfo_t> details) {
  if (!details) {
    return make_signal_info(signal, code, sender);
  }
  siginfo_t info = TRY(details.read());
  // Only to itself may a process pose as the kernel, or as kill.
  if ((info.si_code >= 0 || info.si_code == SI_TKILL) && &sender != &target) {
    return Errno{EPERM};
  }
  info.si_signo = signal;
  return info;
}

// A `pid` of 0 matches any process.
Status signal_thread(Thread& caller, int pid, int tid, int signal, UserPtr<siginfo_t> details) {
  if (tid <= 0) {
    return Errno{EINVAL};
  }
  Thread* target = caller.kernel().processes().find_thread(tid);
  // A main thread that has ended keeps its id until its process is reaped, and takes no signal.
  if (const Process* left =
          target == nullptr && (pid == 0 || pid == tid) ? caller.kernel().processes().find(tid) : nullptr) {
    return check_sending(caller.process(), *left, {},
                         TRY(info_to_send(caller.process(), *left, signal, SI_TKILL, details)));
  }
  if (target == nullptr || (pid != 0 && target->process().pid != pid)) {
    return Errno{ESRCH};
  }
  const siginfo_t info = TRY(info_to_send(caller.process(), target->process(), signal, SI_TKILL, details));
  TRY(check_sending(caller.process(), target->process(), target->signals.pending, info));
  if (signal != 0) {
    caller.kernel().processes().init->on_signal_sent(caller.process().origin, target->process(), signal,
                                                     &caller.process() == &target->process());
    send_signal(*target, info);
  }
  return {};
}

Status signal_process(Thread& caller, int pid, int signal, UserPtr<siginfo_t> details) {
  Process* target = caller.kernel().processes().find_by_any_id(pid);
  if (target == nullptr) {
    return Errno{ESRCH};
  }
  return send_signal_as_user(caller.process(), *target, signal, details);
}

// Succeeds if any one does.
Status signal_each(Process& sender, const std::vector<Process*>& targets, int signal) {
  Status result = Errno{ESRCH};
  for (Process* target : targets) {
    if (target == &sender && is_signal(signal)) {
      sender.signals_from_kin |= signal_bit(signal);
    }
    const Status sent = send_signal_as_user(sender, *target, signal);
    result = result ? result : sent;
  }
  return result;
}

SyscallResult sys_kill(Thread& thread, int pid, int signal) {
  Process& sender = thread.process();
  ProcessTable& processes = thread.kernel().processes();
  if (pid > 0) {
    return signal_process(thread, pid, signal, {});
  }
  if (pid == -1) {
    std::vector<Process*> others = processes.all();
    std::erase(others, &sender);
    return signal_each(sender, others, signal);
  }
  if (pid == INT_MIN) {
    return Errno{ESRCH};
  }
  return signal_each(sender, processes.members_of_group(pid == 0 ? sender.group : -pid), signal);
}

SyscallResult sys_tkill(Thread& thread, int tid, int signal) { return signal_thread(thread, 0, tid, signal, {}); }

SyscallResult sys_tgkill(Thread& thread, int pid, int tid, int signal) {
  return pid <= 0 ? Errno{EINVAL} : signal_thread(thread, pid, tid, signal, {});
}

SyscallResult sys_rt_sigqueueinfo(Thread& thread, int pid, int signal, UserPtr<siginfo_t> details) {
  return !details ? Errno{EFAULT} : signal_process(thread, pid, signal, details);
}

SyscallResult sys_rt_tgsigqueueinfo(Thread& thread, int pid, int tid, int signal, UserPtr<siginfo_t> details) {
  if (!details) {
    return Errno{EFAULT};
  }
  return pid <= 0 ? Errno{EINVAL} : signal_thread(thread, pid, tid, signal, details);
}

}  // namespace

Status send_signal_as_user(Process& sender, Process& target, int signal, UserPtr<siginfo_t> details) {
  const siginfo_t info = TRY(info_to_send(sender, target, signal, SI_USER, details));
  TRY(check_sending(sender, target, target.signals.pending, info));
  if (signal != 0) {
    sender.kernel().processes().init->on_signal_sent(sender.origin, target, signal, &sender == &target);
    send_signal(target, info);
  }
  return {};
}

void add_kill_syscalls(SyscallTable& table) {
  table.add<sys_kill>(SYS_kill);
  table.add<sys_tkill>(SYS_tkill);
  table.add<sys_tgkill>(SYS_tgkill);
  table.add<sys_rt_sigqueueinfo>(SYS_rt_sigqueueinfo);
  table.add<sys_rt_tgsigqueueinfo>(SYS_rt_tgsigqueueinfo);
}

}  // namespace simclock::kernel
