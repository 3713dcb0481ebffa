// Calls that size files and sync them.

#include <sys/syscall.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/tree/open_regular_file.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

Status resize(Thread& thread, RegularFile& file, int64_t size) {
  if (size < 0) {
    return Errno{EINVAL};
  }
  if (static_cast<uint64_t>(size) > file.size()) {
    TRY(check_size_limit(thread, size));
  }
  return file.resize(size);
}

SyscallResult sys_truncate(Thread& thread, UserString path, int64_t size) {
  const std::shared_ptr<Node> node = TRY(find_node(thread, AT_FDCWD, path));
  auto* file = dynamic_cast<RegularFile*>(node.get());
  if (file == nullptr) {
    return Errno{node->is_folder() ? EISDIR : EINVAL};
  }
  TRY(file->check_access(thread.process().credentials, W_OK));
  return resize(thread, *file, size);
}

SyscallResult sys_ftruncate(Thread& thread, int fd, int64_t size) {
  auto* open = dynamic_cast<OpenRegularFile*>(TRY(thread.descriptors().get(fd)));
  return open != nullptr && open->open_for_writing() ? resize(thread, open->file(), size) : Errno{EINVAL};
}

// A guest's disk never fills, so reserving room only has to set the size.
SyscallResult sys_fallocate(Thread& thread, int fd, int mode, int64_t offset, int64_t length) {
  File& any = *TRY(thread.descriptors().get(fd));
  if (offset < 0 || length <= 0) {
    return Errno{EINVAL};
  }
  const int action = mode & ~FALLOC_FL_KEEP_SIZE;
  if (action != 0 && action != FALLOC_FL_ZERO_RANGE && mode != (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)) {
    return Errno{EOPNOTSUPP};
  }
  if (!any.open_for_writing()) {
    return Errno{EBADF};
  }
  auto* file = dynamic_cast<RegularFile*>(any.node());
  if (file == nullptr) {
    return Errno{is_fifo(any) ? ESPIPE : ENODEV};
  }
  const uint64_t end = static_cast<uint64_t>(offset) + length;
  if (end > RegularFile::kLargestSize) {
    return Errno{EFBIG};
  }
  if (action != 0) {
    TRY(file->fill_with_zeros(offset, length));
  }
  const bool grows = (mode & FALLOC_FL_KEEP_SIZE) == 0 && end > file->size();
  return grows ? resize(thread, *file, static_cast<int64_t>(end)) : Status{};
}

// Nothing is safe until the disk is done: a power loss during the wait loses all of it.
SyscallResult sys_fsync(Thread& thread, int fd) {
  Node* node = node_to_sync(*TRY(file_of_call(thread, fd)));
  if (node == nullptr) {
    return Errno{EINVAL};
  }
  if (!thread.call.retried) {
    hold_file(thread, fd);
    thread.call.deadline = node->begin_sync();
  }
  if (!thread.deadline_passed()) {
    return thread.block(OnSignal::kIgnore);
  }
  node->finish_sync();
  return 0;
}

SyscallResult sys_sync(Thread& thread) {
  Volume& volume = thread.kernel().files().volume();
  if (!thread.call.retried) {
    thread.call.deadline = volume.begin_sync_of_all();
  }
  if (!thread.deadline_passed()) {
    return thread.block(OnSignal::kIgnore);
  }
  volume.finish_sync_of_all();
  return 0;
}

SyscallResult sys_syncfs(Thread& thread, int fd) {
  if (!thread.call.retried && TRY(node_of_open_file(thread, fd))->mount() != Mount::kDisk) {
    return 0;
  }
  return sys_sync(thread);
}

// It promises nothing about a power loss, but it gives the disk its work early, so that a later fsync is shorter.
SyscallResult sys_sync_file_range(Thread& thread, int fd, int64_t offset, int64_t length, uint32_t flags) {
  if (!thread.call.retried) {
    Node* node = TRY(thread.descriptors().get(fd))->node();
    TRY(check_flags(flags, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER));
    if (offset < 0 || length < 0 || node == nullptr) {
      return Errno{node == nullptr ? ESPIPE : EINVAL};
    }
    auto* file = dynamic_cast<RegularFile*>(node);
    if (file == nullptr || file->mount() != Mount::kDisk || (flags & SYNC_FILE_RANGE_WRITE) == 0) {
      return 0;
    }
    const Instant done = file->volume().begin_transfer(file->take_dirty_bytes(length != 0 ? length : file->size()));
    thread.call.deadline = (flags & SYNC_FILE_RANGE_WAIT_AFTER) != 0 ? done : kStart;
  }
  return thread.deadline_passed() ? SyscallResult(0) : thread.block(OnSignal::kIgnore);
}

// Every file counts as cached, so advice changes nothing.
SyscallResult sys_fadvise64(Thread& thread, int fd, int64_t /*offset*/, int64_t length, int advice) {
  if (is_fifo(*TRY(thread.descriptors().get(fd)))) {
    return Errno{ESPIPE};
  }
  return length < 0 || advice < POSIX_FADV_NORMAL || advice > POSIX_FADV_NOREUSE ? Errno{EINVAL} : Status{};
}

SyscallResult sys_readahead(Thread& thread, int fd) {
  File& file = *TRY(thread.descriptors().get(fd));
  if (!file.open_for_reading()) {
    return Errno{EBADF};
  }
  return file.node() != nullptr && file.node()->type() == S_IFREG ? Status{} : Errno{EINVAL};
}

}  // namespace

void add_storage_calls(SyscallTable& table) {
  table.add<sys_truncate>(SYS_truncate);
  table.add<sys_ftruncate>(SYS_ftruncate);
  table.add<sys_fallocate>(SYS_fallocate);
  table.add<sys_fsync>(SYS_fsync);
  table.add<sys_fsync>(SYS_fdatasync);
  table.add<sys_sync>(SYS_sync);
  table.add<sys_syncfs>(SYS_syncfs);
  table.add<sys_sync_file_range>(SYS_sync_file_range);
  table.add<sys_fadvise64>(SYS_fadvise64);
  table.add<sys_readahead>(SYS_readahead);
}

}  // namespace simclock::kernel
