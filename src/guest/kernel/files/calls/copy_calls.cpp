// sendfile and copy_file_range.

#include <sys/syscall.h>

#include <array>

#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/files/calls/waiting.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {
namespace {

// A place in a file: where the guest's variable says, or else the file's own position.
class Cursor {
 public:
  Cursor(File& file, UserPtr<int64_t> variable) : file_(file), variable_(variable) {}

  Result<int64_t> get() const {
    const int64_t offset = TRY(variable_ ? variable_.read() : file_.seek(0, SEEK_CUR));
    return offset >= 0 ? Result<int64_t>(offset) : Errno{EINVAL};
  }

  Status set(int64_t offset) const {
    if (variable_) {
      return variable_.write(offset);
    }
    TRY(file_.seek(offset, SEEK_SET));
    return {};
  }
  Status move_by(int64_t distance) const { return set(TRY(get()) + distance); }

 private:
  File& file_;
  UserPtr<int64_t> variable_;
};

// Reads `source` from `offset` on and hands it to `write`, until that fails. Adds what it took to `copied`.
template <class Write>
Status pump(Thread& thread, File& source, int64_t offset, size_t count, int64_t& copied, Write write) {
  std::array<uint8_t, kChunkBytes> chunk;
  while (count > 0) {
    UserBuffer into = UserBuffer::from_kernel(std::span(chunk).first(std::min(chunk.size(), count)));
    const size_t got = TRY(source.read_at(thread, into, offset));
    if (got == 0) {
      break;
    }
    LentBytes lent;
    lent.borrow(place_of(chunk), source, offset, got);
    for (UserBuffer from = UserBuffer::from_kernel(std::span(chunk).first(got), &lent); from.remaining() > 0;) {
      const size_t left = from.remaining();
      const size_t taken = TRY(write(from));
      from.skip(taken - (left - from.remaining()));
      thread.kernel().charge_for_copy(taken);
      count_io(thread, kBytesRead, taken);
      count_io(thread, kBytesWritten, taken);
      copied += static_cast<int64_t>(taken);
    }
    offset += static_cast<int64_t>(got);
    count -= got;
  }
  return {};
}

// Goes on until the call's progress is `count`, the source ends or `write` fails. Gives true if it must wait for the
// disk.
template <class Write>
Result<bool> copy_in_pieces(Thread& thread, File& source, const Cursor& cursor, File& target,
                            const std::optional<Cursor>& target_cursor, size_t count, Write write) {
  constexpr size_t kPieceBytes = 256 << 10;
  count = UserBuffer({}, count).remaining();
  if (!thread.call.retried) {
    count_io(thread, kReadCalls);
    count_io(thread, kWriteCalls);
  }
  for (;;) {
    const int64_t offset = TRY(cursor.get());
    size_t piece = std::min(count - thread.call.progress, kPieceBytes);
    if (TRY(waits_to_fetch(thread, source, offset, piece))) {
      return true;
    }
    int64_t copied = 0;
    const Status ended = pump(thread, source, offset, piece, copied, write);
    TRY(cursor.set(offset + copied));
    thread.call.progress += copied;
    const auto take_back = [cursor, target_cursor, copied](CallState& failed) {
      failed.progress -= copied;
      std::ignore = cursor.move_by(-copied);
      if (target_cursor) {
        std::ignore = target_cursor->move_by(-copied);
      }
    };
    if (waits_after_write(thread, target, 0, take_back)) {
      return true;
    }
    TRY(ended);
    if (static_cast<size_t>(copied) < kPieceBytes) {
      return false;
    }
  }
}

SyscallResult sys_sendfile(Thread& thread, int out_fd, int in_fd, UserPtr<int64_t> offset_variable, size_t count) {
  if (still_waits_for_disk(thread)) {
    return block_or_fail(thread);
  }
  File& source = *TRY(thread.file(in_fd));
  File& target = *TRY(thread.file(out_fd));
  if (!source.open_for_reading() || !target.open_for_writing()) {
    return Errno{EBADF};
  }
  if (offset_variable && !source.has_offsets()) {
    return Errno{ESPIPE};
  }
  if (count > SSIZE_MAX || !takes_splices(target) || source.node() == nullptr || source.node()->is_folder() ||
      (target.status_flags & O_APPEND) != 0) {
    return Errno{EINVAL};
  }
  if (waits_for_turn(thread, target.node())) {
    return thread.block(OnSignal::kIgnore);
  }
  const Result<bool> waits =
      copy_in_pieces(thread, source, Cursor(source, offset_variable), target, std::nullopt, count,
                     [&](UserBuffer& bytes) { return target.take_spliced(thread, bytes, /*more=*/false); });
  if (waits.is(EAGAIN)) {
    // Into a pipe, Linux moves only what fits.
    return wait_until_ready(thread, out_fd, target, EPOLLOUT, thread.call.progress == 0 || !is_fifo(target));
  }
  if (!waits) {
    return end_failed_write(thread, target, waits.error());
  }
  return *waits ? block_or_fail(thread) : SyscallResult(thread.call.progress);
}

Result<RegularFile*> regular_file_of(File& file) {
  if (auto* regular = dynamic_cast<RegularFile*>(file.node()); regular != nullptr && regular->type() == S_IFREG) {
    return regular;
  }
  return Errno{file.node() != nullptr && file.node()->is_folder() ? EISDIR : EINVAL};
}

SyscallResult sys_copy_file_range(Thread& thread, int in_fd, UserPtr<int64_t> in_variable, int out_fd,
                                  UserPtr<int64_t> out_variable, size_t count, uint32_t flags) {
  if (still_waits_for_disk(thread)) {
    return block_or_fail(thread);
  }
  File& source = *TRY(thread.file(in_fd));
  File& target = *TRY(thread.file(out_fd));
  TRY(check_flags(flags, 0));
  const RegularFile& from = *TRY(regular_file_of(source));
  const RegularFile& to = *TRY(regular_file_of(target));
  if (!source.open_for_reading() || !target.open_for_writing() || (target.status_flags & O_APPEND) != 0) {
    return Errno{EBADF};
  }
  if (from.is_on_disk() && to.is_on_disk() && &from.drive() != &to.drive()) {
    return Errno{EXDEV};
  }
  if (waits_for_turn(thread, &to)) {
    return thread.block(OnSignal::kIgnore);
  }
  const Cursor in_cursor(source, in_variable);
  const Cursor out_cursor(target, out_variable);
  const int64_t in_offset = TRY(in_cursor.get());
  const int64_t out_offset = TRY(out_cursor.get());
  const int64_t before = thread.call.progress;
  count = std::min(count, before + from.size() - std::min<uint64_t>(from.size(), in_offset));
  if (&from == &to && before == 0 && static_cast<size_t>(std::abs(in_offset - out_offset)) < count) {
    return Errno{EINVAL};
  }
  int64_t at = out_offset;
  const Result<bool> waits =
      copy_in_pieces(thread, source, in_cursor, target, out_cursor, count, [&](UserBuffer& bytes) -> Result<size_t> {
        const size_t written = TRY(target.write_at(thread, bytes, at));
        at += static_cast<int64_t>(written);
        return written;
      });
  TRY(out_cursor.set(at));
  if (!waits) {
    return end_failed_write(thread, target, waits.error());
  }
  return *waits ? block_or_fail(thread) : SyscallResult(thread.call.progress);
}

}  // namespace

void add_copy_calls(SyscallTable& table) {
  table.add<sys_sendfile>(SYS_sendfile);
  table.add<sys_copy_file_range>(SYS_copy_file_range);
}

}  // namespace simclock::kernel
