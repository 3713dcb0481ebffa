// User and group ids.

#include <sys/syscall.h>

#include <algorithm>
#include <utility>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/process/process_syscalls.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kUnchanged = UINT32_MAX;
constexpr size_t kMaxGroups = 65536;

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

Ids user_ids(Credentials& own) {
  return {own.uid, own.effective_uid, own.saved_uid, own.file_uid, own.has(CAP_SETUID)};
}
Ids group_ids(Credentials& own) {
  return {own.gid, own.effective_gid, own.saved_gid, own.file_gid, own.has(CAP_SETGID)};
}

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

std::array<uint32_t, 4> acting_ids(const Credentials& who) {
  return {who.effective_uid, who.effective_gid, who.file_uid, who.file_gid};
}

template <auto IdsOf>
SyscallResult sys_set_three(Thread& thread, uint32_t real, uint32_t effective, uint32_t saved) {
  Credentials& own = thread.credentials_to_change();
  const Credentials before = own;
  TRY(IdsOf(own).set(real, effective, saved));
  own.follow_uids(before);
  if (acting_ids(own) != acting_ids(before)) {
    thread.process().parent_death_signal = 0;
  }
  return 0;
}

template <auto IdsOf>
SyscallResult sys_set_one(Thread& thread, uint32_t id) {
  const Ids ids = IdsOf(thread.process().credentials);
  if (id == kUnchanged) {
    return Errno{EINVAL};
  }
  if (ids.privileged) {
    return sys_set_three<IdsOf>(thread, id, id, id);
  }
  return id == ids.real || id == ids.saved ? sys_set_three<IdsOf>(thread, kUnchanged, id, kUnchanged) : Errno{EPERM};
}

template <auto IdsOf>
SyscallResult sys_set_two(Thread& thread, uint32_t real, uint32_t effective) {
  const Ids ids = IdsOf(thread.process().credentials);
  if (!ids.privileged && real != kUnchanged && real != ids.real && real != ids.effective) {
    return Errno{EPERM};
  }
  const bool saves = real != kUnchanged || (effective != kUnchanged && effective != ids.real);
  const uint32_t new_effective = effective != kUnchanged ? effective : ids.effective;
  return sys_set_three<IdsOf>(thread, real, effective, saves ? new_effective : kUnchanged);
}

// It has no way to fail.
template <auto IdsOf>
SyscallResult sys_set_for_files(Thread& thread, uint32_t id) {
  Credentials& own = thread.credentials_to_change();
  const Ids ids = IdsOf(own);
  const uint32_t before = ids.for_files, uid_before = own.file_uid;
  if (id != kUnchanged && id != before && ids.allows(id)) {
    ids.for_files = id;
    own.follow_file_uid(uid_before);
    thread.process().parent_death_signal = 0;
  }
  return before;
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
  if (!credentials.has(CAP_SETGID)) {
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
}

}  // namespace simclock::kernel
