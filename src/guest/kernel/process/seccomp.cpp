// Filters on a thread's system calls. There is no listener.

#include "guest/kernel/process/seccomp.h"

#include <linux/audit.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <ctime>
#include <utility>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/process/call_filter.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/signals/signals.h"
#include "guest/machine/address_space.h"
#include "guest/machine/telltales/vsyscall.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kKnownFlags = SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH | SECCOMP_FILTER_FLAG_LOG |
                                 SECCOMP_FILTER_FLAG_SPEC_ALLOW;
constexpr std::array<uint32_t, 7> kActions{SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_KILL_THREAD, SECCOMP_RET_TRAP,
                                           SECCOMP_RET_ERRNO,        SECCOMP_RET_TRACE,       SECCOMP_RET_LOG,
                                           SECCOMP_RET_ALLOW};

uint64_t address_of_call(const Thread& thread) {
  const uint64_t address = thread.context.registers.rip;
  return machine::vsyscall_served_at(thread.process().memory->slot(), address).value_or(address);
}

// Linux enters the others again as they were.
bool goes_on_by_restart_syscall(uint64_t number, const SyscallArguments& arguments) {
  if (number == SYS_futex) {
    const int command = static_cast<int>(arguments[1]) & FUTEX_CMD_MASK;
    return (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) && arguments[3] != 0;
  }
  return number == SYS_nanosleep || number == SYS_poll ||
         (number == SYS_clock_nanosleep && (arguments[1] & TIMER_ABSTIME) == 0);
}

uint32_t judge(const Thread& thread, const SyscallArguments& arguments) {
  seccomp_data call{static_cast<int>(thread.context.registers.rax), AUDIT_ARCH_X86_64, address_of_call(thread)};
  std::ranges::copy(arguments, call.args);
  return thread.call_filter->judge(call);
}

// The handler finds the registers as they were at the call.
SyscallResult trap(Thread& thread, int data) {
  constexpr int kFromSeccomp = 1;  // SYS_SECCOMP
  const machine::Registers& registers = thread.context.registers;
  siginfo_t info = make_signal_info(SIGSYS, kFromSeccomp);
  info.si_errno = data;
  info.si_call_addr = reinterpret_cast<void*>(address_of_call(thread));
  info.si_syscall = static_cast<int>(registers.rax);
  info.si_arch = AUDIT_ARCH_X86_64;
  force_signal(thread, info);
  return static_cast<int64_t>(registers.rax);
}

SyscallResult refuse(Thread& thread, const SyscallArguments& arguments) {
  constexpr int kLargestError = 4095;
  const uint32_t answer = judge(thread, arguments);
  const uint32_t action = answer & SECCOMP_RET_ACTION_FULL;
  const auto data = static_cast<int>(answer & SECCOMP_RET_DATA);
  if (action == SECCOMP_RET_ERRNO) {
    return -std::min(data, kLargestError);
  }
  if (action == SECCOMP_RET_TRAP) {
    return trap(thread, data);
  }
  if (action == SECCOMP_RET_TRACE || action == SECCOMP_RET_USER_NOTIF) {
    return Errno{ENOSYS};  // There is nobody to ask.
  }
  if (action != SECCOMP_RET_KILL_THREAD || thread.process().threads().size() == 1) {
    die_of(thread, thread.call_filter->mode() == SECCOMP_MODE_STRICT ? SIGKILL : SIGSYS);
  }
  return thread.divert(Step::kExit);
}

Result<std::vector<sock_filter>> read_steps(const sock_fprog& program) {
  std::vector<sock_filter> steps(program.len);
  if (program.filter == nullptr) {
    return Errno{EINVAL};
  }
  TRY(machine::copy_from_user({reinterpret_cast<uint8_t*>(steps.data()), steps.size() * sizeof(sock_filter)},
                              reinterpret_cast<uint64_t>(program.filter)));
  if (!CallFilter::is_valid(steps)) {
    return Errno{EINVAL};
  }
  return steps;
}

SyscallResult add_filter(Thread& thread, uint32_t flags, UserPtr<sock_fprog> place) {
  Process& process = thread.process();
  if ((flags & ~kKnownFlags) != 0) {
    return Errno{EINVAL};
  }
  const sock_fprog program = TRY(place.read());
  if (program.len == 0 || program.len > BPF_MAXINSNS) {
    return Errno{EINVAL};
  }
  if (!process.settings.no_new_privileges && !process.credentials.has(CAP_SYS_ADMIN)) {
    return Errno{EACCES};
  }
  const auto filter = std::make_shared<const CallFilter>(TRY(read_steps(program)), thread.call_filter);
  if (filter->is_too_long()) {
    return Errno{ENOMEM};
  }
  if ((flags & SECCOMP_FILTER_FLAG_TSYNC) != 0) {
    for (const Thread* other : process.threads()) {
      if (!filter->follows_from(other->call_filter.get())) {
        return (flags & SECCOMP_FILTER_FLAG_TSYNC_ESRCH) != 0 ? Errno{ESRCH} : SyscallResult{other->tid()};
      }
    }
    for (Thread* other : process.threads()) {
      other->call_filter = filter;
    }
  }
  thread.call_filter = filter;
  return 0;
}

SyscallResult become_strict(Thread& thread) {
  if (thread.call_filter) {
    return Errno{EINVAL};
  }
  thread.call_filter = CallFilter::strict();
  return 0;
}

SyscallResult sys_seccomp(Thread& thread, uint32_t operation, uint32_t flags, UserBytes argument) {
  if (operation == SECCOMP_SET_MODE_STRICT && flags == 0 && argument.address == 0) {
    return become_strict(thread);
  }
  if (operation == SECCOMP_SET_MODE_FILTER) {
    return add_filter(thread, flags, {argument.address});
  }
  if (operation != SECCOMP_GET_ACTION_AVAIL || flags != 0) {
    return Errno{EINVAL};
  }
  return std::ranges::count(kActions, TRY(UserPtr<uint32_t>{argument.address}.read())) > 0 ? Status{}
                                                                                           : Errno{EOPNOTSUPP};
}

}  // namespace

SyscallHandler refusal_of_call(Thread& thread, const SyscallArguments& arguments) {
  uint64_t& number = thread.context.registers.rax;
  const uint64_t own_number = number;
  if (thread.call.retried) {
    if (!std::exchange(thread.call.was_resumed, false) || !goes_on_by_restart_syscall(number, arguments)) {
      return nullptr;
    }
    number = SYS_restart_syscall;
  }
  const uint32_t action = judge(thread, arguments) & SECCOMP_RET_ACTION_FULL;
  if (action != SECCOMP_RET_ALLOW && action != SECCOMP_RET_LOG) {
    return refuse;
  }
  number = own_number;
  return nullptr;
}

SyscallResult set_seccomp_mode(Thread& thread, uint64_t mode, uint64_t program) {
  if (mode == SECCOMP_MODE_STRICT) {
    return become_strict(thread);
  }
  return mode == SECCOMP_MODE_FILTER ? add_filter(thread, 0, {program}) : Errno{EINVAL};
}

void add_seccomp_syscalls(SyscallTable& table) { table.add<sys_seccomp>(SYS_seccomp); }

}  // namespace simclock::kernel
