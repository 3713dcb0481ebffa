// Calls that look at the tree and change nothing.

#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "guest/kernel/antithesis/sdk_outlets.h"
#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/system/mount_list.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

constexpr int kLookupFlags = AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE;

Result<struct stat> status_of_descriptor(Thread& thread, int fd) {
  File* file = thread.descriptors().find(fd);
  if (file == nullptr) {
    return Errno{EBADF};
  }
  struct stat status {};
  file->describe(status);
  return status;
}

Result<std::shared_ptr<Node>> ask_after(Thread& thread, int folder, UserString path_pointer, int flags) {
  const std::string path = TRY(read_path(path_pointer));
  Result<std::shared_ptr<Node>> node = find_node(thread.process(), folder, path, flags);
  if (node.is(ENOENT)) {
    note_missing_file(thread.process(), path);
  }
  return node;
}

Result<struct stat> status_at(Thread& thread, int folder, UserString path, int flags) {
  TRY(check_flags(flags, kLookupFlags));
  struct stat status {};
  TRY(ask_after(thread, folder, path, flags))->describe(status);
  return status;
}

SyscallResult sys_newfstatat(Thread& thread, int folder, UserString path, UserPtr<struct stat> answer, int flags) {
  return answer.write(TRY(status_at(thread, folder, path, flags)));
}

SyscallResult sys_stat(Thread& thread, UserString path, UserPtr<struct stat> answer) {
  return sys_newfstatat(thread, AT_FDCWD, path, answer, 0);
}

SyscallResult sys_lstat(Thread& thread, UserString path, UserPtr<struct stat> answer) {
  return sys_newfstatat(thread, AT_FDCWD, path, answer, AT_SYMLINK_NOFOLLOW);
}

SyscallResult sys_fstat(Thread& thread, int fd, UserPtr<struct stat> answer) {
  return answer.write(TRY(status_of_descriptor(thread, fd)));
}

SyscallResult sys_statx(Thread& thread, int folder, UserString path, int flags, uint32_t mask,
                        UserPtr<struct statx> answer) {
  TRY(check_flags(mask, ~STATX__RESERVED));
  const struct stat status = TRY(status_at(thread, folder, path, flags));
  const auto stamp = [](timespec time) { return statx_timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)}; };
  struct statx extended {};
  extended.stx_mask = STATX_BASIC_STATS;
  extended.stx_blksize = status.st_blksize;
  extended.stx_nlink = status.st_nlink;
  extended.stx_uid = status.st_uid;
  extended.stx_gid = status.st_gid;
  extended.stx_mode = status.st_mode;
  extended.stx_ino = status.st_ino;
  extended.stx_size = status.st_size;
  extended.stx_blocks = status.st_blocks;
  extended.stx_atime = stamp(status.st_atim);
  extended.stx_ctime = stamp(status.st_ctim);
  extended.stx_mtime = stamp(status.st_mtim);
  extended.stx_rdev_major = major(status.st_rdev);
  extended.stx_rdev_minor = minor(status.st_rdev);
  extended.stx_dev_major = major(status.st_dev);
  extended.stx_dev_minor = minor(status.st_dev);
  return answer.write(extended);
}

SyscallResult sys_faccessat2(Thread& thread, int folder, UserString path, int wanted, int flags) {
  TRY(check_flags(wanted, R_OK | W_OK | X_OK));
  TRY(check_flags(flags, AT_EACCESS | AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH));
  Credentials& own = thread.process().credentials;
  Credentials who = (flags & AT_EACCESS) != 0 ? own : own.as_real_user();
  std::swap(own, who);  // They hold for the folders on the way too.
  const Result<std::shared_ptr<Node>> node = ask_after(thread, folder, path, flags);
  std::swap(own, who);
  return TRY(node)->check_access(who, wanted);
}

SyscallResult sys_faccessat(Thread& thread, int folder, UserString path, int wanted) {
  return sys_faccessat2(thread, folder, path, wanted, 0);
}

SyscallResult sys_access(Thread& thread, UserString path, int wanted) {
  return sys_faccessat2(thread, AT_FDCWD, path, wanted, 0);
}

SyscallResult sys_readlinkat(Thread& thread, int folder, UserString path_pointer, UserBytes buffer, int size) {
  if (size <= 0) {
    return Errno{EINVAL};
  }
  const std::string path = TRY(read_path(path_pointer));
  const auto node = TRY(find_node(thread.process(), folder, path, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH));
  if (node->type() != S_IFLNK) {
    return Errno{path.empty() ? ENOENT : EINVAL};
  }
  const std::string_view target = std::string_view(static_cast<Symlink&>(*node).target()).substr(0, size);
  if (target.empty()) {
    return Errno{ENOENT};  // As a zombie's links in /proc are.
  }
  TRY(machine::copy_to_user(buffer.address, as_view(target)));
  return std::ssize(target);
}

SyscallResult sys_readlink(Thread& thread, UserString path, UserBytes buffer, int size) {
  return sys_readlinkat(thread, AT_FDCWD, path, buffer, size);
}

template <OpenDirectory::Layout kLayout>
SyscallResult sys_getdents(Thread& thread, int fd, UserBytes bytes, uint32_t size) {
  auto* folder = dynamic_cast<OpenDirectory*>(TRY(thread.file(fd)));
  if (folder == nullptr) {
    return Errno{ENOTDIR};
  }
  UserBuffer buffer(bytes, size);
  return folder->read_entries(thread.process(), buffer, kLayout);
}

struct statfs describe_mount(Kernel& kernel, const Node& node) {
  constexpr int kFlagsAreValid = 0x20;
  const Mount mount = node.drive().is_raw() ? Mount::kDevices : node.mount();
  const bool is_control_group =
      mount == Mount::kSys && has_quota(kernel) && node.path().starts_with(kControlGroup.path);
  const MountFacts& facts = is_control_group ? kControlGroup : facts_of(mount);
  struct statfs status {};
  status.f_type = facts.magic;
  status.f_bsize = status.f_frsize = kBlockBytes;
  if (is_on_disk(mount)) {
    node.drive().disk().note_want_of_room();
    status.f_blocks = node.drive().disk().size_in_pages();
    status.f_bfree = status.f_bavail = node.drive().disk().free_pages();
  } else if (facts.magic == TMPFS_MAGIC) {
    const MemoryRoom& room = node.volume().memory_room(mount);
    status.f_blocks = room.size;
    status.f_bfree = status.f_bavail = room.free();
  }
  status.f_files = is_on_disk(mount) ? node.drive().disk().inodes() : status.f_blocks / 4;
  status.f_ffree = is_on_disk(mount) ? node.drive().disk().free_inodes() : status.f_bfree / 4;
  status.f_fsid = {{static_cast<int>(facts.major), static_cast<int>(facts.minor)}};
  status.f_namelen = NAME_MAX;
  status.f_flags = kFlagsAreValid | ST_NOATIME | (node.check_mount_is_writable() ? 0 : ST_RDONLY) |
                   (node.is_forbidden_as_code() ? ST_NOEXEC : 0);
  return status;
}

SyscallResult sys_statfs(Thread& thread, UserString path, UserPtr<struct statfs> answer) {
  return answer.write(describe_mount(thread.kernel(), *TRY(find_node(thread, AT_FDCWD, path))));
}

SyscallResult sys_fstatfs(Thread& thread, int fd, UserPtr<struct statfs> answer) {
  return answer.write(describe_mount(thread.kernel(), *TRY(node_of_any_descriptor(thread, fd))));
}

}  // namespace

void add_status_calls(SyscallTable& table) {
  table.add<sys_stat>(SYS_stat);
  table.add<sys_lstat>(SYS_lstat);
  table.add<sys_fstat>(SYS_fstat);
  table.add<sys_newfstatat>(SYS_newfstatat);
  table.add<sys_statx>(SYS_statx);
  table.add<sys_access>(SYS_access);
  table.add<sys_faccessat>(SYS_faccessat);
  table.add<sys_faccessat2>(SYS_faccessat2);
  table.add<sys_readlink>(SYS_readlink);
  table.add<sys_readlinkat>(SYS_readlinkat);
  table.add<sys_getdents<OpenDirectory::Layout::kTypeLast>>(SYS_getdents);
  table.add<sys_getdents<OpenDirectory::Layout::kTypeFirst>>(SYS_getdents64);
  table.add<sys_statfs>(SYS_statfs);
  table.add<sys_fstatfs>(SYS_fstatfs);
}

}  // namespace simclock::kernel
