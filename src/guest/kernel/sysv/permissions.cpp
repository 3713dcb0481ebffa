#include "guest/kernel/sysv/permissions.h"
#include <algorithm>

namespace simclock::kernel {
namespace {

constexpr int kPermissionBits = 0777;

bool is_owner(const ipc_perm& permissions, const Credentials& who) {
  return who.effective_uid == permissions.uid || who.effective_uid == permissions.cuid;
}

}  // namespace

void set_up_permissions(ipc_perm& permissions, const Credentials& creator, key_t key, int flags) {
  permissions.__key = key;
  permissions.uid = permissions.cuid = creator.effective_uid;
  permissions.gid = permissions.cgid = creator.effective_gid;
  permissions.mode = flags & kPermissionBits;
}

Status check_reopening(const ipc_perm& permissions, const Credentials& who, int flags) {
  if ((flags & IPC_CREAT) != 0 && (flags & IPC_EXCL) != 0) {
    return Errno{EEXIST};
  }
  return check_access(permissions, who, (flags >> 6 | flags >> 3 | flags) & (kIpcRead | kIpcWrite));
}

Status check_access(const ipc_perm& permissions, const Credentials& who, int wanted) {
  const auto is_in = [&](gid_t group) {
    return who.effective_gid == group || std::ranges::count(who.groups, group) > 0;
  };
  const int shift = is_owner(permissions, who) ? 6 : is_in(permissions.gid) || is_in(permissions.cgid) ? 3 : 0;
  return who.has(CAP_IPC_OWNER) || (wanted & ~(permissions.mode >> shift)) == 0 ? Status{} : Errno{EACCES};
}

Status check_ownership(const ipc_perm& permissions, const Credentials& who) {
  return who.has(CAP_SYS_ADMIN) || is_owner(permissions, who) ? Status{} : Errno{EPERM};
}

void change_permissions(ipc_perm& permissions, const ipc_perm& wanted) {
  permissions.uid = wanted.uid;
  permissions.gid = wanted.gid;
  permissions.mode = (permissions.mode & ~kPermissionBits) | (wanted.mode & kPermissionBits);
}

}  // namespace simclock::kernel
