// read, write and their kin, for every kind of file.

#include <sys/syscall.h>

#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/calls/waiting.h"

namespace simclock::kernel {
namespace {

constexpr int64_t kAtPosition = OpenRegularFile::kAtPosition;

struct Transfer {
  int fd;
  int64_t offset = kAtPosition;
  int flags = 0;  // Those of preadv2.
};

Status check_ranges(const Transfer& transfer, const UserBuffer& buffer) {
  if (buffer.out_of_range()) [[unlikely]] {
    return Errno{EFAULT};
  }
  return transfer.offset <= INT64_MAX - static_cast<int64_t>(buffer.remaining()) ? Status{} : Errno{EINVAL};
}

OpenRegularFile* as_regular(File& file) {
  const Node* node = file.node();
  return node != nullptr && node->is_regular_or_raw() ? dynamic_cast<OpenRegularFile*>(&file) : nullptr;
}

void keep_turn(Thread& thread, RegularFile& file) {
  if (file.write_turn.expired()) {
    file.write_turn = thread.call.write_turn = std::make_shared<WriteTurn>();
  }
}

// A ring's request takes no turn, as on Linux.
void keep_position(Thread& thread, const Transfer& transfer, OpenRegularFile& file) {
  if (CallState& call = thread.call; transfer.offset == kAtPosition && !call.submitted_file && !call.position_turn) {
    call.position_turn = std::make_shared<PositionTurn>();
    file.position_turns.push_back(*call.position_turn);
  }
}

bool waits_for_position(Thread& thread, const Transfer& transfer, OpenRegularFile* file) {
  if (file == nullptr || file->position_turns.empty()) [[likely]] {
    return false;
  }
  keep_position(thread, transfer, *file);
  if (!thread.call.position_turn) {
    return false;
  }
  const auto own = file->position_turns.iterator_to(*thread.call.position_turn);
  if (own == file->position_turns.begin()) {
    return false;
  }
  thread.wait_on(std::prev(own)->next);
  return true;
}

// For a call that has begun to wait for the disk. A ring's request gives the lock back as it is submitted.
void keep_lock_if_direct(Thread& thread, OpenRegularFile& file) {
  if ((file.status_flags & O_DIRECT) != 0 && !thread.call.submitted_file) {
    file.file().lock_until(/*is_sole=*/false, thread.call.disk_wait->work.answered);
  }
}

// Null once the bytes are at hand.
std::optional<SyscallResult> wait_before_read(Thread& thread, const Transfer& transfer, OpenRegularFile& file,
                                              UserBuffer& buffer) {
  if ((transfer.flags & RWF_NOWAIT) != 0) {
    if (const Status checked = file.check_read_without_waiting(transfer.offset, buffer); !checked) {
      return checked.error();
    }
    if ((file.status_flags & O_DIRECT) == 0) {
      return std::nullopt;
    }
  }
  const DiskWork work = file.begin_read(transfer.offset, buffer.remaining());
  if (!waits_for_disk(thread, {.work = work, .may_end_short = (file.status_flags & O_DIRECT) == 0}, kFetched)) {
    return std::nullopt;
  }
  keep_position(thread, transfer, file);
  keep_lock_if_direct(thread, file);
  return block_or_fail(thread);
}

SyscallResult read_into(Thread& thread, const Transfer& transfer, UserBuffer& buffer) {
  if (thread.call.stage == kFetched && still_waits_for_disk(thread)) [[unlikely]] {
    return block_or_fail(thread);
  }
  File& file = *TRY(thread.file(transfer.fd));
  if (!file.open_for_reading()) [[unlikely]] {
    return Errno{EBADF};
  }
  TRY(check_ranges(transfer, buffer));
  count_io(thread, kReadCalls, thread.call.retried ? 0 : 1);
  OpenRegularFile* const regular = as_regular(file);
  if (waits_for_position(thread, transfer, regular)) [[unlikely]] {
    return thread.block(OnSignal::kIgnore);
  }
  if (regular != nullptr &&
      waits_for_buffer(thread, buffer, regular->span_of_read(transfer.offset, buffer.remaining()).second))
      [[unlikely]] {
    return thread.block(OnSignal::kIgnore);
  }
  if (OpenRegularFile* open = on_disk(file); open != nullptr && thread.call.stage == kFetchedInPart) {
    buffer.limit(TRY(open->cached_part_of(transfer.offset, buffer.remaining())));
  } else if (open != nullptr && thread.call.stage != kFetched) {
    if (const auto ended = wait_before_read(thread, transfer, *open, buffer)) {
      return *ended;
    }
  }
  file.user_footprint.note_read(thread.context.registers);
  const Result<size_t> count =
      transfer.offset == kAtPosition ? file.read(thread, buffer) : file.read_at(thread, buffer, transfer.offset);
  if (count.is(EAGAIN)) {
    return wait_until_ready(thread, transfer.fd, file, EPOLLIN, (transfer.flags & RWF_NOWAIT) == 0);
  }
  thread.kernel().charge_for_copy(TRY(count));
  count_io(thread, kBytesRead, *count);
  return count;
}

SyscallResult write_from(Thread& thread, const Transfer& transfer, UserBuffer& buffer) {
  CallState& call = thread.call;
  if (call.stage == kStored) [[unlikely]] {
    return still_waits_for_disk(thread) ? block_or_fail(thread) : SyscallResult(call.progress);
  }
  File& file = *TRY(thread.file(transfer.fd));
  if (!file.open_for_writing()) [[unlikely]] {
    return Errno{EBADF};
  }
  TRY(check_ranges(transfer, buffer));
  count_io(thread, kWriteCalls, call.retried ? 0 : 1);
  OpenRegularFile* const open = as_regular(file);
  if (waits_for_position(thread, transfer, open) || (open != nullptr && waits_for_turn(thread, &open->file())))
      [[unlikely]] {
    return thread.block(OnSignal::kIgnore);
  }
  if (call.progress > 0) {
    buffer.skip(call.progress);
  }
  if (open != nullptr && call.written_pieces) [[unlikely]] {
    open->writes = *std::exchange(call.written_pieces, nullptr);
  }
  const size_t wanted = buffer.remaining();
  file.user_footprint.note_write(thread.context.registers);
  int64_t done = call.progress;
  Result<size_t> count = take_source(thread, file, buffer, [&](UserBuffer& source) -> Result<size_t> {
    const int64_t offset = transfer.offset == kAtPosition ? kAtPosition : transfer.offset + done;
    const size_t written = TRY(write_with_flags(thread, file, source, offset, transfer.flags));
    done += static_cast<int64_t>(written);
    return written;
  });
  if (open != nullptr && awaits_source(thread)) [[unlikely]] {
    keep_turn(thread, open->file());
    call.written_pieces = std::make_shared<UnsettledWrites>(std::exchange(open->writes, {}));
    keep_position(thread, transfer, *open);
  } else {
    call.write_turn.reset();
  }
  if (open != nullptr && !count && call.progress > 0) {
    count = size_t{0};  // The pieces that it has written may still need their sync.
  }
  if (count) {
    thread.kernel().charge_for_copy(*count);
    count_io(thread, kBytesWritten, *count);
    call.progress += static_cast<int64_t>(*count);
  } else if (!count.is(EAGAIN)) {
    return end_failed_write(thread, file, count.error());
  }
  // A file that stops short while it still has room, as an eventfd does, wants no more.
  if (!count || awaits_source(thread) || (*count < wanted && (file.poll() & EPOLLOUT) == 0)) {
    return wait_until_ready(thread, transfer.fd, file, EPOLLOUT, (transfer.flags & RWF_NOWAIT) == 0);
  }
  if (waits_after_write(thread, file, transfer.flags, [](CallState& failed) { failed.progress = 0; })) {
    keep_position(thread, transfer, *on_disk(file));
    keep_lock_if_direct(thread, *on_disk(file));
    return block_or_fail(thread);
  }
  return call.progress;
}

using Move = SyscallResult (*)(Thread&, const Transfer&, UserBuffer&);

template <Move kMove>
SyscallResult sys_plain(Thread& thread, int fd, UserBytes bytes, size_t size) {
  UserBuffer buffer(bytes, size);
  return kMove(thread, {fd}, buffer);
}

template <Move kMove>
SyscallResult sys_at_offset(Thread& thread, int fd, UserBytes bytes, size_t size, int64_t offset) {
  if (offset < 0) {
    return Errno{EINVAL};
  }
  if (!TRY(thread.file(fd))->has_offsets()) {
    return Errno{ESPIPE};
  }
  UserBuffer buffer(bytes, size);
  return kMove(thread, {fd, offset}, buffer);
}

template <Move kMove>
SyscallResult sys_vector_with_flags(Thread& thread, int fd, UserPtr<iovec> parts, size_t count, int64_t offset,
                                    uint64_t /*offset_high*/, int flags) {
  if (offset < kAtPosition) {
    return Errno{EINVAL};
  }
  if (offset != kAtPosition && !TRY(thread.file(fd))->has_offsets()) {
    return Errno{ESPIPE};
  }
  TRY(check_transfer_flags(flags));
  UserBuffer buffer = TRY(UserBuffer::from_iovec(parts, count));
  if (buffer.remaining() == 0) {
    const File& file = *TRY(thread.file(fd));
    return (kMove == read_into ? file.open_for_reading() : file.open_for_writing()) ? Status{} : Errno{EBADF};
  }
  return kMove(thread, {fd, offset, flags}, buffer);
}

template <Move kMove>
SyscallResult sys_vector(Thread& thread, int fd, UserPtr<iovec> parts, size_t count) {
  return sys_vector_with_flags<kMove>(thread, fd, parts, count, kAtPosition, 0, 0);
}

template <Move kMove>
SyscallResult sys_vector_at_offset(Thread& thread, int fd, UserPtr<iovec> parts, size_t count, int64_t offset) {
  return offset < 0 ? Errno{EINVAL} : sys_vector_with_flags<kMove>(thread, fd, parts, count, offset, 0, 0);
}

SyscallResult sys_lseek(Thread& thread, int fd, int64_t offset, int whence) {
  File& file = *TRY(thread.file(fd));
  if (waits_for_position(thread, {fd}, as_regular(file))) [[unlikely]] {
    return thread.block(OnSignal::kIgnore);
  }
  return whence < SEEK_SET || whence > SEEK_HOLE ? Errno{EINVAL} : file.seek(offset, whence);
}

}  // namespace

Status check_transfer_flags(int flags) {
  return check_flags(flags, RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_NOWAIT | RWF_APPEND) ? Status{} : Errno{EOPNOTSUPP};
}

Result<size_t> write_with_flags(Thread& thread, File& file, UserBuffer& buffer, int64_t offset, int flags) {
  const int own_flags = file.status_flags;
  file.status_flags |= (flags & RWF_APPEND) != 0 ? O_APPEND : 0;
  OpenRegularFile* const open = (flags & RWF_NOWAIT) != 0 && buffer.remaining() > 0 ? on_disk(file) : nullptr;
  const Status checked = open != nullptr ? open->check_write_without_waiting(offset, buffer.remaining()) : Status{};
  const Result<size_t> count = !checked                ? checked.error()
                               : offset == kAtPosition ? file.write(thread, buffer)
                                                       : file.write_at(thread, buffer, offset);
  file.status_flags = own_flags;
  return count;
}

void add_transfer_calls(SyscallTable& table) {
  table.add<sys_plain<read_into>>(SYS_read);
  table.add<sys_plain<write_from>>(SYS_write);
  table.add<sys_at_offset<read_into>>(SYS_pread64);
  table.add<sys_at_offset<write_from>>(SYS_pwrite64);
  table.add<sys_vector<read_into>>(SYS_readv);
  table.add<sys_vector<write_from>>(SYS_writev);
  table.add<sys_vector_at_offset<read_into>>(SYS_preadv);
  table.add<sys_vector_at_offset<write_from>>(SYS_pwritev);
  table.add<sys_vector_with_flags<read_into>>(SYS_preadv2);
  table.add<sys_vector_with_flags<write_from>>(SYS_pwritev2);
  table.add<sys_lseek>(SYS_lseek);
}

}  // namespace simclock::kernel
