// Opening files by handle.

#include <sys/syscall.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

// A struct file_handle with our contents.
struct Handle {
  uint32_t size = sizeof(uint64_t);
  int type = 1;
  uint64_t inode = 0;
};

SyscallResult sys_name_to_handle_at(Thread& thread, int folder, UserString path, UserPtr<Handle> answer,
                                    UserPtr<int> mount, int flags) {
  TRY(check_flags(flags, AT_SYMLINK_FOLLOW | AT_EMPTY_PATH));
  const int last_link = (flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW;
  const std::shared_ptr<Node> node = TRY(find_node(thread, folder, path, last_link | (flags & AT_EMPTY_PATH)));
  if (node->mount() == Mount::kProc || node->mount() == Mount::kSys) {
    return Errno{EOPNOTSUPP};
  }
  const Handle handle{.inode = node->inode()};
  const uint32_t room = TRY(answer.as<uint32_t>().read());
  if (room > MAX_HANDLE_SZ) {
    return Errno{EINVAL};
  }
  TRY(mount.write(static_cast<int>(node->mount()) + 1));  // As in /proc/self/mountinfo.
  if (room < handle.size) {
    TRY(answer.as<uint32_t>().write(handle.size));
    return Errno{EOVERFLOW};
  }
  node->volume().handles().add(*node);
  return answer.write(handle);
}

SyscallResult sys_open_by_handle_at(Thread& thread, int mount, UserPtr<Handle> pointer, int flags) {
  const Node* on = mount != AT_FDCWD ? TRY(thread.file(mount))->node() : thread.process().paths->working.get();
  if (!thread.process().credentials.has(CAP_DAC_READ_SEARCH)) {
    return Errno{EPERM};
  }
  const Handle handle = TRY(pointer.read());
  if (handle.size != Handle{}.size || handle.type != Handle{}.type) {
    return Errno{handle.size == 0 || handle.size > MAX_HANDLE_SZ ? EINVAL : ESTALE};
  }
  TRY(thread.check_room_for_file());
  const std::shared_ptr<Node> node = TRY(thread.kernel().files().volume().handles().find(handle.inode));
  return on != nullptr && on->mount() == node->mount() ? open_node(thread, node, flags) : Errno{ESTALE};
}

}  // namespace

void add_handle_calls(SyscallTable& table) {
  table.add<sys_name_to_handle_at>(SYS_name_to_handle_at);
  table.add<sys_open_by_handle_at>(SYS_open_by_handle_at);
}

}  // namespace simclock::kernel
