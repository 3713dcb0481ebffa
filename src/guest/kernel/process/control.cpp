// prctl and its relatives.

#include <asm/prctl.h>
#include <linux/seccomp.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/process/seccomp.h"

namespace simclock::kernel {
namespace {

using ThreadName = std::array<char, 16>;

Status set_name(Thread& thread, UserString text) {
  std::string name;
  for (; name.size() + 1 < sizeof(ThreadName); text = text + 1) {
    const char letter = TRY(text.read());
    if (letter == '\0') {
      break;
    }
    name += letter;
  }
  thread.name = name;
  if (thread.tid() == thread.process().pid) {
    thread.process().name = name;
  }
  return {};
}

Status get_name(const Thread& thread, UserPtr<ThreadName> result) {
  ThreadName name{};
  thread.name.copy(name.data(), name.size() - 1);
  return result.write(name);
}

Status set_flag(bool& flag, uint64_t value) {
  if (value > 1) {
    return Errno{EINVAL};
  }
  flag = value != 0;
  return {};
}

// The options that only store a value or give it back.
SyscallResult use_setting(ProcessSettings& settings, int option, uint64_t value) {
  switch (option) {
    case PR_GET_DUMPABLE:
      return settings.dumpable;
    case PR_SET_DUMPABLE:
      return set_flag(settings.dumpable, value);
    case PR_GET_THP_DISABLE:
      return settings.huge_pages_disabled;
    case PR_SET_THP_DISABLE:
      return set_flag(settings.huge_pages_disabled, value != 0);
    case PR_GET_NO_NEW_PRIVS:
      return settings.no_new_privileges;
    case PR_SET_NO_NEW_PRIVS:
      return value == 1 ? set_flag(settings.no_new_privileges, value) : Errno{EINVAL};
    case PR_GET_TIMERSLACK:
      return static_cast<int64_t>(settings.timer_slack_ns);
    case PR_SET_TIMERSLACK:
      settings.timer_slack_ns = value != 0 ? value : settings.default_timer_slack_ns;
      return 0;
    default:
      // What Linux says of an option that it was built without.
      return Errno{EINVAL};
  }
}

SyscallResult sys_prctl(Thread& thread, int option, uint64_t value, uint64_t more, uint64_t fourth, uint64_t fifth) {
  Process& process = thread.process();
  const bool takes_none = option == PR_GET_NO_NEW_PRIVS || option == PR_GET_THP_DISABLE;
  const bool takes_one = option == PR_SET_NO_NEW_PRIVS || option == PR_SET_THP_DISABLE;
  if ((takes_none && value != 0) || ((takes_none || takes_one) && (more | fourth | fifth) != 0)) {
    return Errno{EINVAL};
  }
  switch (option) {
    case PR_SET_NAME:
      return set_name(thread, {value});
    case PR_GET_NAME:
      return get_name(thread, {value});
    case PR_SET_PDEATHSIG:
      if (value > kSignalCount) {
        return Errno{EINVAL};
      }
      process.parent_death_signal = static_cast<int>(value);
      return 0;
    case PR_GET_PDEATHSIG:
      return UserPtr<int>{value}.write(process.parent_death_signal);
    case PR_SET_CHILD_SUBREAPER:
      return set_flag(process.subreaper, value != 0);
    case PR_GET_CHILD_SUBREAPER:
      return UserPtr<int>{value}.write(process.subreaper);
    case PR_GET_TID_ADDRESS:
      return UserPtr<uint64_t>{value}.write(thread.clear_tid_at.address);
    case PR_CAPBSET_READ:
    case PR_CAPBSET_DROP:
    case PR_GET_KEEPCAPS:
    case PR_SET_KEEPCAPS:
    case PR_GET_SECUREBITS:
    case PR_SET_SECUREBITS:
      return control_capabilities(thread, option, value);
    case PR_CAP_AMBIENT:
      return (fourth | fifth) == 0 ? control_ambient_capabilities(thread, value, more) : Errno{EINVAL};
    case PR_GET_SECCOMP:
      return thread.call_filter ? SECCOMP_MODE_FILTER : SECCOMP_MODE_DISABLED;
    case PR_SET_SECCOMP:
      return set_seccomp_mode(thread, value, more);
    default:
      return use_setting(process.settings, option, value);
  }
}

SyscallResult sys_arch_prctl(Thread& thread, int option, uint64_t address) {
  machine::Registers& registers = thread.context.registers;
  switch (option) {
    case ARCH_SET_FS:
    case ARCH_SET_GS:
      if (address >= machine::kUserAddressLimit) {
        return Errno{EPERM};
      }
      (option == ARCH_SET_FS ? registers.fs_base : registers.gs_base) = address;
      return 0;
    case ARCH_GET_FS:
      return UserPtr<uint64_t>{address}.write(registers.fs_base);
    case ARCH_GET_GS:
      return UserPtr<uint64_t>{address}.write(registers.gs_base);
    default:
      return Errno{EINVAL};
  }
}

SyscallResult sys_personality(Thread& thread, uint32_t wanted) {
  uint32_t& personality = thread.process().settings.personality;
  if (wanted != UINT32_MAX && (wanted & ~ADDR_NO_RANDOMIZE) != PER_LINUX) {
    thread.kernel().warn("personality: another personality is stored, but has no effect");
  }
  return wanted == UINT32_MAX ? personality : std::exchange(personality, wanted);
}

}  // namespace

void add_control_syscalls(SyscallTable& table) {
  table.add<sys_prctl>(SYS_prctl);
  table.add<sys_arch_prctl>(SYS_arch_prctl);
  table.add<sys_personality>(SYS_personality);
}

}  // namespace simclock::kernel
