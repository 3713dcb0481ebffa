// Opening files, and choosing where paths start.

#include <linux/openat2.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "guest/kernel/antithesis/sdk_outlets.h"
#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/files/tree/names.h"
#include "guest/kernel/files/tree/open_regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/ipc/pipe.h"

namespace simclock::kernel {
namespace {

// The C library defines O_LARGEFILE as zero on x86-64, but F_GETFL shows it.
constexpr int kLargeFile = 0100000;
constexpr int kKeptFlags =
    O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_ASYNC | O_DIRECT | O_NOATIME | O_NOFOLLOW | O_TMPFILE;

struct Opened {
  std::shared_ptr<Node> node;
  bool is_new = false;
};

Result<Opened> make_unnamed_file(Process& process, int folder, const std::string& path, int flags, uint32_t mode) {
  if ((flags & O_ACCMODE) == O_RDONLY) {
    return Errno{EINVAL};
  }
  const std::shared_ptr<Node> node = TRY(find_node(process, folder, path));
  const auto parent = std::dynamic_pointer_cast<StoredDirectory>(node);
  if (!parent) {
    return Errno{node->is_folder() ? EOPNOTSUPP : ENOTDIR};
  }
  TRY(parent->check_access(process.credentials, W_OK | X_OK));
  auto file = std::make_shared<RegularFile>(new_node_in(*parent, process, S_IFREG | mode));
  TRY(file->take_inode());
  file->place(parent, "#" + std::to_string(file->inode()));
  file->awaits_name = (flags & O_EXCL) == 0;
  return Opened{std::move(file), true};
}

Result<Opened> find_or_create(Process& process, int folder, const std::string& path, int flags, uint32_t mode) {
  if ((flags & O_CREAT) != 0 && (flags & O_DIRECTORY) != 0) {
    return Errno{EINVAL};
  }
  if ((flags & O_TMPFILE) == O_TMPFILE) {
    return make_unnamed_file(process, folder, path, flags, mode);
  }
  if ((flags & O_CREAT) == 0) {
    return Opened{TRY(find_node(process, folder, path, (flags & O_NOFOLLOW) != 0 ? AT_SYMLINK_NOFOLLOW : 0))};
  }
  const LastLink last_link = (flags & (O_EXCL | O_NOFOLLOW)) != 0 ? LastLink::kKeep : LastLink::kFollowToFile;
  const Place place = TRY(locate(process, folder, path, last_link));
  if (place.ends_in_slash && place.is_entry()) {
    return Errno{EISDIR};
  }
  if (!place.node || (flags & O_EXCL) != 0) {
    return Opened{TRY(create_node<RegularFile>(process, place, S_IFREG | mode)), true};
  }
  return Opened{place.node};
}

Status check_can_open(const Process& process, const Node& node, int flags) {
  if ((flags & O_DIRECTORY) != 0 && !node.is_folder()) {
    return Errno{ENOTDIR};
  }
  if ((flags & O_PATH) != 0) {
    return {};
  }
  const bool reads = (flags & O_ACCMODE) != O_WRONLY;
  const bool writes = (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0;
  if (node.is_folder() && (writes || (flags & O_CREAT) != 0)) {
    return Errno{EISDIR};
  }
  TRY(node.check_access(process.credentials, (reads ? R_OK : 0) | (writes ? W_OK : 0)));
  if ((flags & O_NOATIME) != 0 && !node.owned_by(process.credentials)) {
    return Errno{EPERM};
  }
  return (flags & O_DIRECT) == 0 || node.type() == S_IFLNK || takes_direct_io(node) ? Status{} : Errno{EINVAL};
}

int heeded(int flags) {
  return (flags & O_PATH) != 0 ? flags & (O_PATH | O_CLOEXEC | O_DIRECTORY | O_NOFOLLOW) : flags;
}

SyscallResult sys_openat(Thread& thread, int folder, UserString path, int flags, uint32_t mode) {
  if (thread.call.file) {
    return open_fifo(thread, nullptr, flags);  // It goes on waiting with the end that it has.
  }
  Process& process = thread.process();
  flags = heeded(flags);
  TRY(thread.check_room_for_file());
  const std::string name = TRY(read_path(path));
  Result<Opened> found = find_or_create(process, folder, name, flags, mode & ALLPERMS);
  if (const std::shared_ptr<Node> outlet = sdk_outlet_for(process, name, flags, found ? found->node.get() : nullptr)) {
    return open_node(thread, outlet, flags, false);
  }
  const auto [node, is_new] = TRY(std::move(found));
  return open_node(thread, node, flags, is_new);
}

SyscallResult sys_open(Thread& thread, UserString path, int flags, uint32_t mode) {
  return sys_openat(thread, AT_FDCWD, path, flags, mode);
}

SyscallResult sys_creat(Thread& thread, UserString path, uint32_t mode) {
  return sys_openat(thread, AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode);
}

SyscallResult sys_openat2(Thread& thread, int folder, UserString path, UserPtr<open_how> pointer, size_t size) {
  if (size < sizeof(open_how)) {
    return Errno{EINVAL};
  }
  TRY(check_rest_is_zero(pointer.address, sizeof(open_how), size));
  const open_how how = TRY(pointer.read());
  constexpr uint64_t kAllFlags = kKeptFlags | kLargeFile | O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC | O_CLOEXEC | O_PATH;
  const bool creates = (how.flags & O_CREAT) != 0 || (how.flags & O_TMPFILE) == O_TMPFILE;
  if (std::cmp_not_equal(heeded(static_cast<int>(how.flags & kAllFlags)), how.flags) ||
      how.mode > (creates ? ALLPERMS : 0) || how.resolve >= uint64_t{2} * RESOLVE_CACHED) {
    return Errno{EINVAL};
  }
  if (how.resolve != 0) {
    thread.kernel().warn("openat2: the RESOLVE_ flags are not supported");
    return Errno{ENOSYS};  // As on kernels before 5.6, for which every caller has a way of its own.
  }
  return sys_openat(thread, folder, path, static_cast<int>(how.flags), how.mode);
}

SyscallResult sys_memfd_create(Thread& thread, UserString name_pointer, uint32_t flags) {
  constexpr size_t kLongestName = 249;
  TRY(check_flags(flags, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const Result<std::string> name = machine::read_user_string(name_pointer.address, kLongestName + 1);
  if (!name) {
    return name.is(ENAMETOOLONG) ? Errno{EINVAL} : name.error();
  }
  Process& process = thread.process();
  const Credentials& who = process.credentials;
  const auto node = thread.kernel().files().volume().new_memory_file("memfd:" + *name, who.file_uid, who.file_gid);
  if ((flags & MFD_ALLOW_SEALING) != 0) {
    node->seals = 0;
  }
  // As on Linux, this descriptor has no claim, so the file can be run through it.
  auto file = std::make_shared<OpenRegularFile>(node, O_RDWR | kLargeFile);
  return thread.add_file(std::move(file), (flags & MFD_CLOEXEC) != 0);
}

Result<std::shared_ptr<Directory>> enter(Thread& thread, const std::shared_ptr<Node>& node) {
  if (!node->is_folder()) {
    return Errno{ENOTDIR};
  }
  TRY(node->check_access(thread.process().credentials, X_OK));
  return node->shared_as<Directory>();
}

SyscallResult sys_chdir(Thread& thread, UserString path) {
  thread.process().paths->work_in(TRY(enter(thread, TRY(find_node(thread, AT_FDCWD, path)))));
  return 0;
}

SyscallResult sys_fchdir(Thread& thread, int fd) {
  thread.process().paths->work_in(TRY(enter(thread, TRY(node_of_any_descriptor(thread, fd)))));
  return 0;
}

SyscallResult sys_chroot(Thread& thread, UserString path) {
  std::shared_ptr<Directory> folder = TRY(enter(thread, TRY(find_node(thread, AT_FDCWD, path))));
  if (!thread.process().credentials.has(CAP_SYS_CHROOT)) {
    return Errno{EPERM};
  }
  thread.process().paths->root = std::move(folder);
  return 0;
}

SyscallResult sys_getcwd(Thread& thread, UserBytes buffer, size_t size) {
  const PathContext& paths = *thread.process().paths;
  if (paths.working->deleted()) {
    return Errno{ENOENT};
  }
  std::string path = paths.reach_working()->path();
  if (const std::string root = paths.root->path(); (path + "/").starts_with(root + "/")) {
    path = path == root ? "/" : path.substr(root.size());
  } else if (root != "/") {
    path.insert(0, "(unreachable)");
  }
  path.push_back('\0');
  if (path.size() > std::min<size_t>(size, PATH_MAX)) {
    return Errno{path.size() > PATH_MAX ? ENAMETOOLONG : ERANGE};
  }
  TRY(machine::copy_to_user(buffer.address, as_view(path)));
  return std::ssize(path);
}

SyscallResult sys_umask(Thread& thread, uint32_t mask) {
  return std::exchange(thread.process().paths->umask, mask & ACCESSPERMS);
}

}  // namespace

SyscallResult open_node(Thread& thread, const std::shared_ptr<Node>& node, int flags, bool is_new) {
  Process& process = thread.process();
  flags = heeded(flags);
  if (!is_new) {
    TRY(check_can_open(process, *node, flags));
  }
  const bool close_on_exec = (flags & O_CLOEXEC) != 0;
  if ((flags & O_PATH) != 0) {
    return thread.add_file(std::make_shared<NodeFile>(node, flags & ~O_CLOEXEC), close_on_exec);
  }
  if (auto fifo = std::dynamic_pointer_cast<Fifo>(node)) {
    thread.call.on_stop = OnStop::kRestart;
    return open_fifo(thread, fifo, flags);
  }
  auto* regular = dynamic_cast<RegularFile*>(node.get());
  const bool truncates = regular != nullptr && regular->type() == S_IFREG && (flags & O_TRUNC) != 0 && !is_new;
  if (truncates) {
    TRY(regular->claims.to_write());
    if (waits_for_turn(thread, regular)) {
      return thread.block(OnSignal::kIgnore);
    }
  }
  std::shared_ptr<File> file = TRY(node->open(process, (flags & (kKeptFlags | O_NOCTTY | O_EXCL)) | kLargeFile));
  file->status_flags &= ~(O_NOCTTY | O_EXCL);
  node->announce_use(IN_OPEN);
  if (truncates) {
    TRY(regular->resize(0));
    regular->drop_set_id_bits(process.credentials);
  }
  return thread.add_file(std::move(file), close_on_exec);
}

void add_open_calls(SyscallTable& table) {
  table.add<sys_open>(SYS_open);
  table.add<sys_openat>(SYS_openat);
  table.add<sys_openat2>(SYS_openat2);
  table.add<sys_creat>(SYS_creat);
  table.add<sys_memfd_create>(SYS_memfd_create);
  table.add<sys_chdir>(SYS_chdir);
  table.add<sys_fchdir>(SYS_fchdir);
  table.add<sys_chroot>(SYS_chroot);
  table.add<sys_getcwd>(SYS_getcwd);
  table.add<sys_umask>(SYS_umask);
}

}  // namespace simclock::kernel
