// User and group ids, and capabilities: an effective uid of 0 has them all, and any other has none.

#include <linux/capability.h>
#include <sys/syscall.h>

#include <algorithm>
#include <utility>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/process/process_syscalls.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kUnchanged = UINT32_MAX;
constexpr size_t kMaxGroups = 65536;
constexpr uint32_t kSettingIds = CAP_TO_MASK(CAP_SETUID) | CAP_TO_MASK(CAP_SETGID);

// A thread's user ids, or its group ids.
struct Ids {
  uint32_t& real;
  uint32_t& effective;
  uint32_t& saved;
  uint32_t& for_files;
  bool privileged;

  [[nodiscard]] bool allows(uint32_t id) const {
    return privileged || id == kUnchanged || id == real || id == effective || id == saved;
  }

  Status set(uint32_t new_real, uint32_t new_effective, uint32_t new_saved) const {
    if (!allows(new_real) || !allows(new_effective) || !allows(new_saved)) {
      return Errno{EPERM};
    }
    real = new_real != kUnchanged ? new_real : real;
    effective = new_effective != kUnchanged ? new_effective : effective;
    saved = new_saved != kUnchanged ? new_saved : saved;
    for_files = effective;
    return {};
  }
};

Ids user_ids(Credentials& own) { return {own.uid, own.effective_uid, own.saved_uid, own.file_uid, own.may_set_ids()}; }
Ids group_ids(Credentials& own) { return {own.gid, own.effective_gid, own.saved_gid, own.file_gid, own.may_set_ids()}; }

template <auto IdsOf>
SyscallResult sys_get_real(Thread& thread) {
  return IdsOf(thread.process().credentials).real;
}

template <auto IdsOf>
SyscallResult sys_get_effective(Thread& thread) {
  return IdsOf(thread.process().credentials).effective;
}

template <auto IdsOf>
SyscallResult sys_get_three(Thread& thread, UserPtr<uint32_t> real, UserPtr<uint32_t> effective,
                            UserPtr<uint32_t> saved) {
  const Ids ids = IdsOf(thread.process().credentials);
  TRY(real.write(ids.real));
  TRY(effective.write(ids.effective));
  return saved.write(ids.saved);
}

// Linux forgets PR_SET_PDEATHSIG if the ids that a process acts by change while one of these lives.
class IdChange {
 public:
  explicit IdChange(Thread& thread) : process_(thread.process()), before_(acting_ids()) {}
  IdChange(const IdChange&) = delete;
  ~IdChange() {
    if (acting_ids() != before_) {
      process_.parent_death_signal = 0;
    }
  }

 private:
  [[nodiscard]] std::array<uint32_t, 4> acting_ids() const {
    const Credentials& own = process_.credentials;
    return {own.effective_uid, own.effective_gid, own.file_uid, own.file_gid};
  }

  Process& process_;
  std::array<uint32_t, 4> before_;
};

template <auto IdsOf>
SyscallResult sys_set_one(Thread& thread, uint32_t id) {
  const IdChange change(thread);
  const Ids ids = IdsOf(thread.credentials_to_change());
  if (id == kUnchanged) {
    return Errno{EINVAL};
  }
  return ids.privileged ? ids.set(id, id, id) : ids.set(kUnchanged, id, kUnchanged);
}

template <auto IdsOf>
SyscallResult sys_set_two(Thread& thread, uint32_t real, uint32_t effective) {
  const IdChange change(thread);
  const Ids ids = IdsOf(thread.credentials_to_change());
  const bool saves = real != kUnchanged || (effective != kUnchanged && effective != ids.real);
  const uint32_t new_effective = effective != kUnchanged ? effective : ids.effective;
  return ids.set(real, effective, saves ? new_effective : kUnchanged);
}

template <auto IdsOf>
SyscallResult sys_set_three(Thread& thread, uint32_t real, uint32_t effective, uint32_t saved) {
  const IdChange change(thread);
  return IdsOf(thread.credentials_to_change()).set(real, effective, saved);
}

// It has no way to fail.
template <auto IdsOf>
SyscallResult sys_set_for_files(Thread& thread, uint32_t id) {
  const IdChange change(thread);
  const Ids ids = IdsOf(thread.credentials_to_change());
  return id != kUnchanged && ids.allows(id) ? std::exchange(ids.for_files, id) : ids.for_files;
}

SyscallResult sys_getgroups(Thread& thread, int room, UserPtr<uint32_t> result) {
  const std::vector<uint32_t>& groups = thread.process().credentials.groups;
  if (room < 0 || (room > 0 && static_cast<size_t>(room) < groups.size())) {
    return Errno{EINVAL};
  }
  for (size_t index = 0; room > 0 && index < groups.size(); ++index) {
    TRY((result + index).write(groups[index]));
  }
  return static_cast<int64_t>(groups.size());
}

SyscallResult sys_setgroups(Thread& thread, uint32_t count, UserPtr<uint32_t> wanted) {
  Credentials& credentials = thread.credentials_to_change();
  if (!credentials.may_set_ids()) {
    return Errno{EPERM};
  }
  if (count > kMaxGroups) {
    return Errno{EINVAL};
  }
  std::vector<uint32_t> groups(count);
  for (size_t index = 0; index < count; ++index) {
    groups[index] = TRY((wanted + index).read());
  }
  std::ranges::sort(groups);
  credentials.groups = std::move(groups);
  return 0;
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

__user_cap_data_struct capabilities_of(const Credentials& who, size_t word) {
  constexpr uint64_t kAll = (uint64_t{2} << CAP_LAST_CAP) - 1;
  const auto all = static_cast<uint32_t>(kAll >> (32 * word));
  const uint32_t raised = who.raised_to_set_ids && word == 0 ? kSettingIds : 0;
  return {.effective = who.privileged() ? all : raised, .permitted = who.privileged() || who.keeps_permitted ? all : 0};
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
  const Process& target = *TRY(find_process(thread, pid));
  for (size_t word = 0; word < *words; ++word) {
    TRY((result + word).write(capabilities_of(target.credentials, word)));
  }
  return 0;
}

// Root can drop capabilities, but that takes nothing away.
SyscallResult sys_capset(Thread& thread, UserPtr<__user_cap_header_struct> header,
                         UserPtr<__user_cap_data_struct> wanted) {
  const size_t words = TRY(capability_words(header));
  if (const int pid = TRY(header.read()).pid; pid != 0 && pid != thread.tid()) {
    return Errno{EPERM};
  }
  Credentials& own = thread.credentials_to_change();
  for (size_t word = 0; word < words; ++word) {
    const __user_cap_data_struct sets = TRY((wanted + word).read());
    if (((sets.effective | sets.permitted | sets.inheritable) & ~capabilities_of(own, word).permitted) != 0) {
      return Errno{EPERM};
    }
  }
  own.raised_to_set_ids = !own.privileged() && (TRY(wanted.read()).effective & kSettingIds) == kSettingIds;
  return 0;
}

}  // namespace

void add_credential_syscalls(SyscallTable& table) {
  table.add<sys_get_real<user_ids>>(SYS_getuid);
  table.add<sys_get_real<group_ids>>(SYS_getgid);
  table.add<sys_get_effective<user_ids>>(SYS_geteuid);
  table.add<sys_get_effective<group_ids>>(SYS_getegid);
  table.add<sys_set_for_files<user_ids>>(SYS_setfsuid);
  table.add<sys_set_for_files<group_ids>>(SYS_setfsgid);
  table.add<sys_get_three<user_ids>>(SYS_getresuid);
  table.add<sys_get_three<group_ids>>(SYS_getresgid);
  table.add<sys_set_one<user_ids>>(SYS_setuid);
  table.add<sys_set_one<group_ids>>(SYS_setgid);
  table.add<sys_set_two<user_ids>>(SYS_setreuid);
  table.add<sys_set_two<group_ids>>(SYS_setregid);
  table.add<sys_set_three<user_ids>>(SYS_setresuid);
  table.add<sys_set_three<group_ids>>(SYS_setresgid);
  table.add<sys_getgroups>(SYS_getgroups);
  table.add<sys_setgroups>(SYS_setgroups);
  table.add<sys_capget>(SYS_capget);
  table.add<sys_capset>(SYS_capset);
}

}  // namespace simclock::kernel
