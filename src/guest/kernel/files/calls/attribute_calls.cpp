// chmod, chown and the calls that set a file's times.

#include <sys/syscall.h>
#include <utime.h>

#include <algorithm>
#include <array>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/system/devices.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kUnchangedId = ~uint32_t{0};

// When it was accessed, then when modified.
using Times = std::array<timespec, 2>;
constexpr Times kBothNow{{{0, UTIME_NOW}, {0, UTIME_NOW}}};

Status change_mode(const Credentials& who, Node& node, uint32_t mode) {
  // The C++ SDK reports nothing unless this succeeds, and its mode would lock the guest's other users out.
  if (auto* device = dynamic_cast<Device*>(&node); device != nullptr && device->takes_assertions()) {
    return {};
  }
  TRY(node.check_mount_is_writable());
  if (!node.owned_by(who)) {
    return Errno{EPERM};
  }
  Attributes attributes = node.attributes();
  attributes.mode = node.type() | (mode & ALLPERMS);
  if (!who.has(CAP_FSETID) && !is_in_group(who, attributes.gid)) {
    attributes.mode &= ~S_ISGID;
  }
  node.set_attributes(attributes);
  return {};
}

SyscallResult sys_fchmodat(Thread& thread, int folder, UserString path, uint32_t mode) {
  return change_mode(thread.process().credentials, *TRY(find_node(thread, folder, path)), mode);
}

SyscallResult sys_chmod(Thread& thread, UserString path, uint32_t mode) {
  return sys_fchmodat(thread, AT_FDCWD, path, mode);
}

SyscallResult sys_fchmod(Thread& thread, int fd, uint32_t mode) {
  return change_mode(thread.process().credentials, *TRY(node_of_open_file(thread, fd)), mode);
}

Status change_owner(const Credentials& who, Node& node, uint32_t uid, uint32_t gid) {
  TRY(node.check_mount_is_writable());
  Attributes attributes = node.attributes();
  const bool uid_allowed =
      uid == kUnchangedId || (node.belongs_to(who) && (uid == attributes.uid || uid == who.file_uid));
  const bool gid_allowed =
      gid == kUnchangedId || (node.belongs_to(who) && (gid == attributes.gid || is_in_group(who, gid)));
  if (!who.has(CAP_CHOWN) && !(uid_allowed && gid_allowed)) {
    return Errno{EPERM};
  }
  attributes.uid = uid == kUnchangedId ? attributes.uid : uid;
  attributes.gid = gid == kUnchangedId ? attributes.gid : gid;
  if (!node.is_folder()) {
    attributes.mode &= ~(S_ISUID | ((attributes.mode & S_IXGRP) != 0 ? S_ISGID : 0));
  }
  const bool changes = uid != kUnchangedId || gid != kUnchangedId || attributes.mode != node.attributes().mode;
  node.set_attributes(attributes, changes ? IN_ATTRIB : 0);
  return {};
}

SyscallResult sys_fchownat(Thread& thread, int folder, UserString path, uint32_t uid, uint32_t gid, int flags) {
  TRY(check_flags(flags, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH));
  return change_owner(thread.process().credentials, *TRY(find_node(thread, folder, path, flags)), uid, gid);
}

SyscallResult sys_chown(Thread& thread, UserString path, uint32_t uid, uint32_t gid) {
  return sys_fchownat(thread, AT_FDCWD, path, uid, gid, 0);
}

SyscallResult sys_lchown(Thread& thread, UserString path, uint32_t uid, uint32_t gid) {
  return sys_fchownat(thread, AT_FDCWD, path, uid, gid, AT_SYMLINK_NOFOLLOW);
}

SyscallResult sys_fchown(Thread& thread, int fd, uint32_t uid, uint32_t gid) {
  return change_owner(thread.process().credentials, *TRY(node_of_open_file(thread, fd)), uid, gid);
}

Result<Duration> resolve_time(timespec asked, Duration old, Duration now) {
  constexpr int64_t kMostSeconds = Duration::max() / 1s - 1;
  if (asked.tv_nsec == UTIME_OMIT || asked.tv_nsec == UTIME_NOW) {
    return asked.tv_nsec == UTIME_NOW ? now : old;
  }
  if (asked.tv_nsec < 0 || Duration(asked.tv_nsec) >= 1s) {
    return Errno{EINVAL};
  }
  return std::chrono::seconds(std::clamp(asked.tv_sec, -kMostSeconds, kMostSeconds)) + Duration(asked.tv_nsec);
}

// With no path, `folder` is the file itself.
Status change_times(Thread& thread, int folder, UserString path, const Times& times, int flags) {
  const bool by_descriptor = !path && folder != AT_FDCWD;
  const auto node = TRY(by_descriptor ? node_of_open_file(thread, folder) : find_node(thread, folder, path, flags));
  TRY(node->check_mount_is_writable());
  Attributes attributes = node->attributes();
  attributes.accessed = TRY(resolve_time(times[0], attributes.accessed, thread.kernel().realtime()));
  attributes.modified = TRY(resolve_time(times[1], attributes.modified, thread.kernel().realtime()));
  if (const Credentials& who = thread.process().credentials; !node->owned_by(who)) {
    if (times[0].tv_nsec != UTIME_NOW || times[1].tv_nsec != UTIME_NOW) {
      return Errno{EPERM};
    }
    TRY(node->check_access(who, W_OK));
  }
  // Setting one time alone looks like the use that would have moved it.
  node->set_attributes(attributes, times[0].tv_nsec == UTIME_OMIT   ? IN_MODIFY
                                   : times[1].tv_nsec == UTIME_OMIT ? IN_ACCESS
                                                                    : IN_ATTRIB);
  return {};
}

SyscallResult sys_utimensat(Thread& thread, int folder, UserString path, UserPtr<Times> pointer, int flags) {
  TRY(check_flags(flags, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH));
  const Times times = pointer ? TRY(pointer.read()) : kBothNow;
  if (times[0].tv_nsec == UTIME_OMIT && times[1].tv_nsec == UTIME_OMIT) {
    return 0;
  }
  return change_times(thread, folder, path, times, flags);
}

SyscallResult sys_futimesat(Thread& thread, int folder, UserString path, UserPtr<std::array<timeval, 2>> pointer) {
  Times times = kBothNow;
  if (pointer) {
    std::ranges::transform(TRY(pointer.read()), times.begin(), [](timeval time) {
      return timespec{time.tv_sec, std::clamp<int64_t>(time.tv_usec, -1, 1'000'000) * 1000};
    });
  }
  return change_times(thread, folder, path, times, 0);
}

SyscallResult sys_utimes(Thread& thread, UserString path, UserPtr<std::array<timeval, 2>> times) {
  return sys_futimesat(thread, AT_FDCWD, path, times);
}

SyscallResult sys_utime(Thread& thread, UserString path, UserPtr<utimbuf> pointer) {
  Times times = kBothNow;
  if (pointer) {
    const utimbuf asked = TRY(pointer.read());
    times = {{{asked.actime, 0}, {asked.modtime, 0}}};
  }
  return change_times(thread, AT_FDCWD, path, times, 0);
}

}  // namespace

void add_attribute_calls(SyscallTable& table) {
  table.add<sys_chmod>(SYS_chmod);
  table.add<sys_fchmod>(SYS_fchmod);
  table.add<sys_fchmodat>(SYS_fchmodat);
  table.add<sys_chown>(SYS_chown);
  table.add<sys_lchown>(SYS_lchown);
  table.add<sys_fchown>(SYS_fchown);
  table.add<sys_fchownat>(SYS_fchownat);
  table.add<sys_utime>(SYS_utime);
  table.add<sys_utimes>(SYS_utimes);
  table.add<sys_futimesat>(SYS_futimesat);
  table.add<sys_utimensat>(SYS_utimensat);
}

}  // namespace simclock::kernel
