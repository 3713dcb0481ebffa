// Calls that add, remove and move names.

#include <sys/syscall.h>

#include <cstdio>

#include "guest/kernel/antithesis/sdk_outlets.h"
#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/system/devices.h"
#include "guest/kernel/files/tree/names.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {
namespace {

template <class T, class... Arguments>
SyscallResult create_at(Thread& thread, int folder, UserString path, uint32_t mode, Arguments... arguments) {
  const Place place = TRY(locate(thread, folder, path, LastLink::kKeep));
  TRY(create_node<T>(thread.process(), place, mode, std::move(arguments)...));
  return 0;
}

SyscallResult sys_mkdirat(Thread& thread, int folder, UserString path, uint32_t mode) {
  return create_at<StoredDirectory>(thread, folder, path, S_IFDIR | (mode & (ACCESSPERMS | S_ISVTX)));
}

SyscallResult sys_mkdir(Thread& thread, UserString path, uint32_t mode) {
  return sys_mkdirat(thread, AT_FDCWD, path, mode);
}

SyscallResult sys_mknodat(Thread& thread, int folder, UserString path, uint16_t mode, uint32_t device) {
  switch (mode & S_IFMT) {
    case 0:
    case S_IFREG:
      return create_at<RegularFile>(thread, folder, path, mode | S_IFREG);
    case S_IFIFO:
      return create_at<Fifo>(thread, folder, path, mode);
    case S_IFSOCK:
      return create_at<Node>(thread, folder, path, mode);
    case S_IFCHR:
    case S_IFBLK:
      return thread.process().credentials.has(CAP_MKNOD) ? create_at<Device>(thread, folder, path, mode, device)
                                                         : Errno{EPERM};
    default:
      return Errno{S_ISDIR(mode) ? EPERM : EINVAL};
  }
}

SyscallResult sys_mknod(Thread& thread, UserString path, uint16_t mode, uint32_t device) {
  return sys_mknodat(thread, AT_FDCWD, path, mode, device);
}

SyscallResult sys_symlinkat(Thread& thread, UserString target_pointer, int folder, UserString path) {
  std::string target = TRY(read_path(target_pointer));
  if (const auto name = read_path(path)) {
    note_new_name(thread.process(), target, *name);
  }
  return target.empty() ? Errno{ENOENT} : create_at<Symlink>(thread, folder, path, S_IFLNK | ACCESSPERMS, target);
}

SyscallResult sys_symlink(Thread& thread, UserString target, UserString path) {
  return sys_symlinkat(thread, target, AT_FDCWD, path);
}

SyscallResult sys_linkat(Thread& thread, int old_folder, UserString old_path, int folder, UserString path, int flags) {
  TRY(check_flags(flags, AT_SYMLINK_FOLLOW | AT_EMPTY_PATH));
  const int lookup = (flags & AT_EMPTY_PATH) | ((flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW);
  const std::shared_ptr<Node> node = TRY(find_node(thread, old_folder, old_path, lookup));
  const Node* const old_mount = node->mount_point();
  const Place place = TRY(locate(thread, folder, path, LastLink::kKeep));
  // Either name may be written by afterwards.
  note_new_name(thread.process(), node->name(), place.name);
  note_new_name(thread.process(), place.name, node->name());
  auto* regular = dynamic_cast<RegularFile*>(node.get());
  if (!place.node) {
    TRY(place.ends_in_slash ? Errno{ENOENT} : place.folder->check_mount_is_writable());
  }
  if (!place.node && node->is_folder()) {
    return Errno{node->mount() == place.folder->mount() && old_mount == place.folder->mount_point() ? EPERM : EXDEV};
  }
  if (!place.node && node->deleted() && (regular == nullptr || !regular->awaits_name)) {
    return Errno{ENOENT};
  }
  // The second walk has come by the other place of a folder that is mounted twice.
  if (!place.node && node->mount_point() != old_mount) {
    return Errno{EXDEV};
  }
  TRY(add_name(thread.process(), place, node));
  if (regular != nullptr) {
    regular->awaits_name = false;
  }
  return 0;
}

SyscallResult sys_link(Thread& thread, UserString old_path, UserString path) {
  return sys_linkat(thread, AT_FDCWD, old_path, AT_FDCWD, path, 0);
}

SyscallResult sys_unlinkat(Thread& thread, int folder, UserString path, int flags) {
  TRY(check_flags(flags, AT_REMOVEDIR));
  const Place place = TRY(locate(thread, folder, path, LastLink::kKeep));
  return flags != 0 ? remove_folder(thread.process(), place) : remove_file(thread.process(), place);
}

SyscallResult sys_unlink(Thread& thread, UserString path) { return sys_unlinkat(thread, AT_FDCWD, path, 0); }

SyscallResult sys_rmdir(Thread& thread, UserString path) { return sys_unlinkat(thread, AT_FDCWD, path, AT_REMOVEDIR); }

SyscallResult sys_renameat2(Thread& thread, int old_folder, UserString old_path, int folder, UserString path,
                            uint32_t flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) {
    return Errno{EINVAL};
  }
  const Place from = TRY(locate(thread, old_folder, old_path, LastLink::kKeep));
  // A folder that is mounted twice lies in the mount by which it was last reached, so ask before the second walk.
  const Node* const old_mount = from.folder->mount_point();
  const Place to = TRY(locate(thread, folder, path, LastLink::kKeep));
  if (to.folder->mount_point() != old_mount) {
    return Errno{EXDEV};
  }
  TRY(move_name(thread.process(), from, to, flags));  // If that fails, `mv` copies, and so writes by the new name.
  note_new_name(thread.process(), from.name, to.name);
  if (flags == RENAME_EXCHANGE) {
    note_new_name(thread.process(), to.name, from.name);
  }
  return 0;
}

SyscallResult sys_renameat(Thread& thread, int old_folder, UserString old_path, int folder, UserString path) {
  return sys_renameat2(thread, old_folder, old_path, folder, path, 0);
}

SyscallResult sys_rename(Thread& thread, UserString old_path, UserString path) {
  return sys_renameat2(thread, AT_FDCWD, old_path, AT_FDCWD, path, 0);
}

}  // namespace

void add_name_calls(SyscallTable& table) {
  table.add<sys_mkdir>(SYS_mkdir);
  table.add<sys_mkdirat>(SYS_mkdirat);
  table.add<sys_mknod>(SYS_mknod);
  table.add<sys_mknodat>(SYS_mknodat);
  table.add<sys_symlink>(SYS_symlink);
  table.add<sys_symlinkat>(SYS_symlinkat);
  table.add<sys_link>(SYS_link);
  table.add<sys_linkat>(SYS_linkat);
  table.add<sys_unlink>(SYS_unlink);
  table.add<sys_unlinkat>(SYS_unlinkat);
  table.add<sys_rmdir>(SYS_rmdir);
  table.add<sys_rename>(SYS_rename);
  table.add<sys_renameat>(SYS_renameat);
  table.add<sys_renameat2>(SYS_renameat2);
}

}  // namespace simclock::kernel
