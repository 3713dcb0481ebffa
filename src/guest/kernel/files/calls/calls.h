#pragma once

// What the handlers in this folder share.

#include <climits>
#include <memory>
#include <string>

#include "guest/kernel/core/syscall.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/path_walk.h"
#include "guest/kernel/files/tree/special_nodes.h"

namespace simclock::kernel {

void add_async_io_calls(SyscallTable& table);
void add_attribute_calls(SyscallTable& table);
void add_copy_calls(SyscallTable& table);
void add_descriptor_calls(SyscallTable& table);
void add_extended_attribute_calls(SyscallTable& table);
void add_handle_calls(SyscallTable& table);
void add_inotify_calls(SyscallTable& table);
void add_lock_calls(SyscallTable& table);
void add_message_queue_calls(SyscallTable& table);
void add_name_calls(SyscallTable& table);
void add_open_calls(SyscallTable& table);
void add_status_calls(SyscallTable& table);
void add_storage_calls(SyscallTable& table);
void add_transfer_calls(SyscallTable& table);

// What open(2) does once it has its node. One that it has just made needs no check of access.
SyscallResult open_node(Thread& thread, const std::shared_ptr<Node>& node, int flags, bool is_new = false);

// For the flags of pwritev2, which AIO takes too.
Status check_transfer_flags(int flags);
// One attempt. `offset` may be OpenRegularFile::kAtPosition.
Result<size_t> write_with_flags(Thread& thread, File& file, UserBuffer& buffer, int64_t offset, int flags);

// F_GETLK and its like.
SyscallResult control_record_lock(Thread& thread, int fd, int command, UserPtr<struct flock> argument);

inline Result<std::string> read_path(UserString path) { return machine::read_user_string(path.address, PATH_MAX); }

inline Result<Place> locate(Thread& thread, int folder, UserString path, LastLink last_link) {
  return locate(thread.process(), folder, TRY(read_path(path)), last_link);
}

inline Result<std::shared_ptr<Node>> find_node(Thread& thread, int folder, UserString path, int flags = 0) {
  return find_node(thread.process(), folder, TRY(read_path(path)), flags);
}

// For the calls that refuse an O_PATH descriptor.
inline Result<std::shared_ptr<Node>> node_of_open_file(Thread& thread, int fd) {
  return node_of(thread.kernel().files().volume(), TRY(thread.share_file(fd)));
}

// For the calls that take an O_PATH descriptor too.
inline Result<std::shared_ptr<Node>> node_of_any_descriptor(Thread& thread, int fd) {
  return node_of(thread.kernel().files().volume(), TRY(thread.descriptors().share_any(fd)));
}

// Null for a file that cannot be synced.
inline Node* node_to_sync(File& file) {
  Node* node = file.node();
  return node != nullptr && (node->is_regular_or_raw() || node->is_folder()) ? node : nullptr;
}

inline bool takes_direct_io(const Node& node) {
  return node.is_regular_or_raw() && node.mount() != Mount::kProc && node.mount() != Mount::kSys;
}

// Whether splice and sendfile can use it, which they cannot a folder, or an eventfd and its like.
inline bool takes_splices(File& file) {
  struct stat status {};
  file.describe(status);
  return (status.st_mode & S_IFMT) != 0 && !S_ISDIR(status.st_mode);
}

inline bool is_fifo(File& file) {
  struct stat status {};
  file.describe(status);
  return S_ISFIFO(status.st_mode);
}

inline Status check_flags(uint64_t flags, uint64_t allowed) {
  return (flags & ~allowed) == 0 ? Status{} : Errno{EINVAL};
}

}  // namespace simclock::kernel
