// capget, capset, and the options of prctl that concern capabilities.

#include <linux/securebits.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/process/process_syscalls.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kSecureSettings =
    SECBIT_NOROOT | SECBIT_NO_SETUID_FIXUP | SECBIT_KEEP_CAPS | SECBIT_NO_CAP_AMBIENT_RAISE;
constexpr uint32_t kSecureLocks = kSecureSettings << 1;

bool is_within(uint64_t part, uint64_t whole) { return (part & ~whole) == 0; }

Result<uint64_t> bit_of(uint64_t capability) {
  return capability <= Capabilities::kLast ? Result<uint64_t>(uint64_t{1} << capability) : Errno{EINVAL};
}

// How many 32-bit words of capabilities the header's version has. If it is unknown, ours is written back.
Result<size_t> capability_words(UserPtr<__user_cap_header_struct> header) {
  const uint32_t version = TRY(header.read()).version;
  if (version == _LINUX_CAPABILITY_VERSION_1) {
    return 1U;
  }
  if (version == _LINUX_CAPABILITY_VERSION_2 || version == _LINUX_CAPABILITY_VERSION_3) {
    return 2U;
  }
  TRY(header.as<uint32_t>().write(_LINUX_CAPABILITY_VERSION_3));
  return Errno{EINVAL};
}

SyscallResult sys_capget(Thread& thread, UserPtr<__user_cap_header_struct> header,
                         UserPtr<__user_cap_data_struct> result) {
  const Result<size_t> words = capability_words(header);
  if (!words || !result) {
    return !result && !words.is(EFAULT) ? SyscallResult{0} : words.error();
  }
  const int pid = TRY(header.read()).pid;
  if (pid < 0) {
    return Errno{EINVAL};
  }
  const Capabilities& sets = TRY(find_process(thread, pid))->credentials.capabilities;
  for (size_t word = 0; word < *words; ++word) {
    const auto part_of = [&](uint64_t set) { return static_cast<uint32_t>(set >> (32 * word)); };
    TRY((result + word).write({part_of(sets.effective), part_of(sets.permitted), part_of(sets.inheritable)}));
  }
  return 0;
}

SyscallResult sys_capset(Thread& thread, UserPtr<__user_cap_header_struct> header,
                         UserPtr<__user_cap_data_struct> wanted) {
  const size_t words = TRY(capability_words(header));
  if (const int pid = TRY(header.read()).pid; pid != 0 && pid != thread.tid()) {
    return Errno{EPERM};
  }
  uint64_t effective = 0, permitted = 0, inheritable = 0;
  for (size_t word = 0; word < words; ++word) {
    const __user_cap_data_struct part = TRY((wanted + word).read());
    effective |= uint64_t{part.effective} << (32 * word);
    permitted |= uint64_t{part.permitted} << (32 * word);
    inheritable |= uint64_t{part.inheritable} << (32 * word);
  }
  for (uint64_t* set : {&effective, &permitted, &inheritable}) {
    *set &= Capabilities::kAll;
  }
  Credentials& own = thread.credentials_to_change();
  Capabilities& sets = own.capabilities;
  const uint64_t may_add = own.has(CAP_SETPCAP) ? sets.bounding : sets.bounding & sets.permitted;
  if (!is_within(inheritable, sets.inheritable | may_add) || !is_within(permitted, sets.permitted) ||
      !is_within(effective, permitted)) {
    return Errno{EPERM};
  }
  sets.effective = effective;
  sets.permitted = permitted;
  sets.inheritable = inheritable;
  sets.ambient &= permitted & inheritable;
  return 0;
}

Status set_secure_bits(Capabilities& sets, uint64_t wanted) {
  const uint32_t locks = sets.secure_bits & kSecureLocks;
  if (!is_within(wanted ^ sets.secure_bits, (kSecureSettings | kSecureLocks) & ~(locks | locks >> 1))) {
    return Errno{EPERM};
  }
  sets.secure_bits = wanted;
  return {};
}

}  // namespace

SyscallResult control_ambient_capabilities(Thread& thread, uint64_t action, uint64_t capability) {
  Capabilities& sets = thread.credentials_to_change().capabilities;
  const uint64_t bit = TRY(bit_of(capability));
  if (action == PR_CAP_AMBIENT_IS_SET) {
    return is_within(bit, sets.ambient) ? 1 : 0;
  }
  if (action == PR_CAP_AMBIENT_LOWER) {
    sets.ambient &= ~bit;
  } else if (action == PR_CAP_AMBIENT_CLEAR_ALL && capability == 0) {
    sets.ambient = 0;
  } else if (action != PR_CAP_AMBIENT_RAISE) {
    return Errno{EINVAL};
  } else if (!is_within(bit, sets.permitted & sets.inheritable) ||
             is_within(SECBIT_NO_CAP_AMBIENT_RAISE, sets.secure_bits)) {
    return Errno{EPERM};
  } else {
    sets.ambient |= bit;
  }
  return 0;
}

SyscallResult control_capabilities(Thread& thread, int option, uint64_t value) {
  Credentials& own = thread.credentials_to_change();
  Capabilities& sets = own.capabilities;
  if ((option == PR_CAPBSET_DROP || option == PR_SET_SECUREBITS) && !own.has(CAP_SETPCAP)) {
    return Errno{EPERM};
  }
  switch (option) {
    case PR_CAPBSET_READ:
      return is_within(TRY(bit_of(value)), sets.bounding) ? 1 : 0;
    case PR_CAPBSET_DROP:
      sets.bounding &= ~TRY(bit_of(value));
      return 0;
    case PR_GET_KEEPCAPS:
      return is_within(SECBIT_KEEP_CAPS, sets.secure_bits) ? 1 : 0;
    case PR_SET_KEEPCAPS:
      if (value > 1 || is_within(SECBIT_KEEP_CAPS_LOCKED, sets.secure_bits)) {
        return Errno{value > 1 ? EINVAL : EPERM};
      }
      return set_secure_bits(sets, (sets.secure_bits & ~SECBIT_KEEP_CAPS) | value * SECBIT_KEEP_CAPS);
    case PR_SET_SECUREBITS:
      return set_secure_bits(sets, value);
    default:
      return sets.secure_bits;
  }
}

void add_capability_syscalls(SyscallTable& table) {
  table.add<sys_capget>(SYS_capget);
  table.add<sys_capset>(SYS_capset);
}

}  // namespace simclock::kernel
