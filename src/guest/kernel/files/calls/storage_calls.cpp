// Calls that size files and sync them.

#include <sys/syscall.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/system/assertion_output.h"
#include "guest/kernel/files/system/block_device.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

SyscallResult resize(Thread& thread, RegularFile& file, int64_t size) {
  if (size < 0 || file.type() != S_IFREG) {
    return Errno{EINVAL};
  }
  if (waits_for_turn(thread, &file)) {
    return thread.block(OnSignal::kIgnore);
  }
  if (static_cast<uint64_t>(size) > file.size()) {
    TRY(check_size_limit(thread, size));
  }
  TRY(file.resize(size));
  file.drop_set_id_bits(thread.process().credentials);
  return 0;
}

SyscallResult sys_truncate(Thread& thread, UserString path, int64_t size) {
  const std::shared_ptr<Node> node = TRY(find_node(thread, AT_FDCWD, path));
  auto* file = dynamic_cast<RegularFile*>(node.get());
  if (file == nullptr) {
    return Errno{node->is_folder() ? EISDIR : EINVAL};
  }
  TRY(file->check_access(thread.process().credentials, W_OK));
  TRY(file->claims.to_write());
  return resize(thread, *file, size);
}

SyscallResult sys_ftruncate(Thread& thread, int fd, int64_t size) {
  File* file = TRY(thread.file(fd));
  // Older SDKs empty their output first, and write nothing if they cannot.
  if (dynamic_cast<AssertionOutput*>(file) != nullptr) {
    return 0;
  }
  auto* open = dynamic_cast<OpenRegularFile*>(file);
  return open != nullptr && open->open_for_writing() ? resize(thread, open->file(), size) : Errno{EINVAL};
}

Status check_allocation(Thread& thread, File& any, int mode, int64_t offset, int64_t length) {
  if (offset < 0 || length <= 0) {
    return Errno{EINVAL};
  }
  const int action = mode & ~FALLOC_FL_KEEP_SIZE;
  if (mode == FALLOC_FL_COLLAPSE_RANGE || mode == FALLOC_FL_INSERT_RANGE) {
    thread.kernel().warn("fallocate: collapsing and inserting ranges are not supported");
  }
  if (action != 0 && action != FALLOC_FL_ZERO_RANGE && mode != (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)) {
    return Errno{EOPNOTSUPP};
  }
  if (!any.open_for_writing()) {
    return Errno{EBADF};
  }
  if (dynamic_cast<RegularFile*>(any.node()) == nullptr) {
    return Errno{is_fifo(any) ? ESPIPE : ENODEV};
  }
  return static_cast<uint64_t>(offset) + length > RegularFile::kLargestSize ? Errno{EFBIG} : Status{};
}

Status allocate(Thread& thread, RegularFile& file, int mode, int64_t offset, int64_t length) {
  const int action = mode & ~FALLOC_FL_KEEP_SIZE;
  const uint64_t end = static_cast<uint64_t>(offset) + length;
  const bool reserves = (mode & FALLOC_FL_PUNCH_HOLE) == 0;
  // Whatever can refuse it comes before any change. In memory, Linux also counts room past the end as growth.
  const bool is_in_memory = !file.is_on_disk();
  if (is_in_memory && action == FALLOC_FL_ZERO_RANGE) {
    return Errno{EOPNOTSUPP};
  }
  const bool grows = (mode & FALLOC_FL_KEEP_SIZE) == 0 && end > file.size();
  if (grows || (is_in_memory && reserves && end > file.size())) {
    TRY(check_size_limit(thread, end));
    if ((file.seals & F_SEAL_GROW) != 0) {
      return Errno{EPERM};
    }
  }
  if (const auto room = static_cast<int64_t>(reserves ? file.room_for(offset, length) : length); room < length) {
    // ext4 keeps what it could get, and the size that goes with that. A tmpfs gives it all back.
    if (!is_in_memory && room > 0) {
      TRY(allocate(thread, file, mode & FALLOC_FL_KEEP_SIZE, offset, room));
    }
    return Errno{ENOSPC};
  }
  if (!reserves && !is_in_memory && std::cmp_greater_equal(offset, file.size())) {
    return {};  // ext4 makes no hole there, even in room that is reserved.
  }
  if (!reserves && !is_in_memory && end > file.size()) {
    length = static_cast<int64_t>(std::max(end, machine::page_ceil(file.size()))) - offset;  // It takes the last page.
  }
  if (action != 0) {
    TRY(file.fill_with_zeros(offset, length, reserves ? UndoLog::Kind::kWipe : UndoLog::Kind::kHole));
  }
  if (grows) {
    TRY(file.resize(end));
  }
  if (reserves) {
    file.reserve(offset, length);
  }
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) {
    file.journal_size_up_to(end);
  }
  file.drop_set_id_bits(thread.process().credentials);
  return {};
}

SyscallResult zero_unless(bool waits, Thread& thread) { return waits ? block_or_fail(thread) : SyscallResult(0); }

// Of a file that was opened to sync its writes. ext4 does not commit a hole, or zeros that are all whole blocks.
bool is_committed_at_once(int mode, int64_t offset, int64_t length) {
  const int action = mode & ~FALLOC_FL_KEEP_SIZE;
  return action == 0 || (action == FALLOC_FL_ZERO_RANGE && (offset | length) % Pages::kBytesEach != 0);
}

SyscallResult sys_fallocate(Thread& thread, int fd, int mode, int64_t offset, int64_t length) {
  if (thread.call.stage == kStored) {
    return zero_unless(still_waits_for_disk(thread), thread);
  }
  File& file = *TRY(thread.file(fd));
  TRY(check_allocation(thread, file, mode, offset, length));
  if (auto* device = dynamic_cast<OpenBlockDevice*>(&file)) {
    return device->allocate(thread, mode, offset, length);
  }
  auto& regular = static_cast<RegularFile&>(*file.node());
  if (waits_for_turn(thread, &regular)) {
    return thread.block(OnSignal::kIgnore);
  }
  TRY(allocate(thread, regular, mode, offset, length));
  if ((file.status_flags & O_DSYNC) == 0 || on_disk(file) == nullptr || !is_committed_at_once(mode, offset, length)) {
    return 0;
  }
  // Like a folder's sync, it commits the journal and writes none of the file's pages.
  GuestDiskWait commit;
  commit.sync = regular.drive().begin_commit(commit.work);
  return zero_unless(waits_for_disk(thread, std::move(commit), kStored), thread);
}

template <GuestDiskWait::Synced kWhat>
SyscallResult sys_fsync(Thread& thread, int fd) {
  return sync_file(thread, fd, kWhat, 0, RegularFile::kLargestSize);
}

// It has no way to tell of a failure.
SyscallResult sys_sync(Thread& thread) {
  const bool waits =
      thread.call.retried
          ? still_waits_for_disk(thread)
          : waits_for_disk(thread, GuestDiskWait::for_sync_of_all(thread.kernel().files().volume()), kStored);
  const SyscallResult result = zero_unless(waits, thread);
  return result.blocked() ? result : 0;
}

SyscallResult sys_syncfs(Thread& thread, int fd) {
  if (thread.call.retried) {
    return zero_unless(still_waits_for_disk(thread), thread);
  }
  const std::shared_ptr<Node> node = TRY(node_of_open_file(thread, fd));
  if (!node->is_on_disk() || node->drive().is_raw()) {
    return 0;
  }
  return zero_unless(
      waits_for_disk(thread, GuestDiskWait::for_sync_of_disk(node->drive(), thread.descriptors().find(fd)), kStored),
      thread);
}

// A length of 0 means all the rest.
uint64_t length_or_rest(int64_t length) {
  return length != 0 ? std::min<uint64_t>(length, FilePages::kMostBytes) : FilePages::kMostBytes;
}

void write_early(RegularFile& file, uint64_t offset, uint64_t length) {
  if (OrderedData* data = file.ordered_data(); data != nullptr && offset < FilePages::kMostBytes) {
    const Pages pages = Pages::touched_by(offset, length);
    data->write_early(pages.first * Pages::kBytesEach, pages.count() * Pages::kBytesEach);
  }
}

// It saves nothing by itself, but it gives the disk its work early, so that a later fsync is shorter.
SyscallResult sys_sync_file_range(Thread& thread, int fd, int64_t offset, int64_t length, uint32_t flags) {
  if (still_waits_for_disk(thread)) {
    return block_or_fail(thread);
  }
  File& file = *TRY(thread.file(fd));
  TRY(check_flags(flags, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER));
  if (offset < 0 || length < 0) {
    return Errno{EINVAL};
  }
  if (file.node() == nullptr || (!file.node()->is_regular_or_raw() && !file.node()->is_folder())) {
    return Errno{ESPIPE};
  }
  OpenRegularFile* open = on_disk(file);
  if (open == nullptr) {
    return 0;
  }
  Disk& disk = open->file().pages()->disk();
  const Pages pages = open->file().pages()->touched_by(offset, length_or_rest(length));
  // The flags are in the order of their work. The call's progress is the last that it has begun.
  for (const uint32_t flag : {SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE, SYNC_FILE_RANGE_WAIT_AFTER}) {
    if ((flags & flag) == 0 || flag <= thread.call.progress) {
      continue;
    }
    thread.call.progress = flag;
    DiskWork work{.awaits_room = true, .disk = disk.number()};
    if (flag == SYNC_FILE_RANGE_WRITE) {
      write_early(open->file(), offset, length_or_rest(length));
    } else {
      // As on Linux, a wait hears of a failure anywhere in the file, and the next fsync then does not.
      work = disk.started_writes(pages);
      work.asks = {.file = open->file().pages()->all(), .listener = NodeFile::listener_of(open)};
    }
    if (waits_for_disk(thread, {work}, kStored)) {
      return block_or_fail(thread);
    }
  }
  return 0;
}

void follow_advice(OpenRegularFile& open, uint64_t offset, uint64_t length, int advice) {
  RegularFile& file = open.file();
  if (advice == POSIX_FADV_DONTNEED) {
    // Dirty pages are sent to the disk, and stay for now.
    const uint64_t reach = offset + length >= file.size() ? FilePages::kMostBytes : length;
    file.drop_clean_pages(offset, reach);
    write_early(file, offset, length);
  } else if (advice == POSIX_FADV_WILLNEED) {
    if (const FilePages* pages = file.pages_to_read()) {
      pages->prefetch(offset, length);
    }
  } else if (advice != POSIX_FADV_NOREUSE) {
    const uint32_t windows = advice == POSIX_FADV_RANDOM ? 0 : advice == POSIX_FADV_SEQUENTIAL ? 2 : 1;
    open.read_ahead.set_largest_window(windows * ReadAhead::kUsualWindow);
  }
}

SyscallResult sys_fadvise64(Thread& thread, int fd, int64_t offset, int64_t length, int advice) {
  File& file = *TRY(thread.file(fd));
  if (is_fifo(file)) {
    return Errno{ESPIPE};
  }
  if (length < 0 || advice < POSIX_FADV_NORMAL || advice > POSIX_FADV_NOREUSE) {
    return Errno{EINVAL};
  }
  if (OpenRegularFile* open = on_disk(file); open != nullptr && offset >= 0) {
    follow_advice(*open, offset, length_or_rest(length), advice);
  }
  return 0;
}

SyscallResult sys_readahead(Thread& thread, int fd, int64_t offset, int64_t length) {
  File& file = *TRY(thread.file(fd));
  if (!file.open_for_reading()) {
    return Errno{EBADF};
  }
  if (file.node() == nullptr || !file.node()->is_regular_or_raw()) {
    return Errno{EINVAL};
  }
  return sys_fadvise64(thread, fd, offset, length, POSIX_FADV_WILLNEED);
}

}  // namespace

SyscallResult sync_file(Thread& thread, int fd, GuestDiskWait::Synced what, uint64_t offset, uint64_t length) {
  if (thread.call.retried) {
    return zero_unless(still_waits_for_disk(thread), thread);
  }
  File* file = TRY(thread.file(fd));
  Node* node = node_to_sync(*file);
  if (node == nullptr) {
    return Errno{EINVAL};
  }
  return zero_unless(waits_for_disk(thread, GuestDiskWait::for_sync(*node, file, what, offset, length), kStored),
                     thread);
}

void add_storage_calls(SyscallTable& table) {
  table.add<sys_truncate>(SYS_truncate);
  table.add<sys_ftruncate>(SYS_ftruncate);
  table.add<sys_fallocate>(SYS_fallocate);
  table.add<sys_fsync<GuestDiskWait::Synced::kAll>>(SYS_fsync);
  table.add<sys_fsync<GuestDiskWait::Synced::kData>>(SYS_fdatasync);
  table.add<sys_sync>(SYS_sync);
  table.add<sys_syncfs>(SYS_syncfs);
  table.add<sys_sync_file_range>(SYS_sync_file_range);
  table.add<sys_fadvise64>(SYS_fadvise64);
  table.add<sys_readahead>(SYS_readahead);
}

}  // namespace simclock::kernel
