#include "guest/kernel/ipc/splice.h"

#include <sys/syscall.h>

#include <algorithm>

#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/files/calls/waiting.h"
#include "guest/kernel/ipc/pipe.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kSpliceFlags = SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT;

// One side of a call.
struct Side {
  int fd;
  File* file;
  Pipe* pipe;  // Null for any other kind of file.
  Events direction;
  UserPtr<int64_t> offset;

  static Result<Side> find(Thread& thread, int fd, Events direction, UserPtr<int64_t> offset = {}) {
    File* file = TRY(thread.file(fd));
    const auto* end = dynamic_cast<PipeEnd*>(file);
    if (end != nullptr && offset) {
      return Errno{ESPIPE};
    }
    if (direction == EPOLLIN ? !file->open_for_reading() : !file->open_for_writing()) {
      return Errno{EBADF};
    }
    if (offset && !file->has_offsets()) {
      return Errno{EINVAL};
    }
    return Side{fd, file, end != nullptr ? end->pipe().get() : nullptr, direction, offset};
  }

  Result<size_t> transfer(Thread& thread, MutableByteView bytes, const LentBytes* lent = nullptr,
                          bool more = false) const {
    UserBuffer buffer = UserBuffer::from_kernel(bytes, lent);
    if (Socket* socket = file->as_socket(); socket != nullptr && direction == EPOLLIN) {
      Incoming message{.can_wait = socket->can_wait(thread, 0)};
      return socket->receive(buffer, message);  // A read might keep bytes in this buffer while it waits for more.
    }
    if (!offset) {
      return direction == EPOLLIN ? file->read(thread, buffer) : file->take_spliced(thread, buffer, more);
    }
    const int64_t at = TRY(offset.read());
    if (at < 0) {
      return Errno{EINVAL};
    }
    const size_t count =
        TRY(direction == EPOLLIN ? file->read_at(thread, buffer, at) : file->write_at(thread, buffer, at));
    TRY(offset.write(at + count));
    return count;
  }

  // SPLICE_F_NONBLOCK is only about pipes.
  SyscallResult fail(Thread& thread, Errno error, uint32_t flags) const {
    if (error.code != EAGAIN) {
      return end_failed_write(thread, *file, error);
    }
    return wait_until_ready(thread, fd, *file, direction, pipe == nullptr || (flags & SPLICE_F_NONBLOCK) == 0);
  }
};

SyscallResult between_pipes(Thread& thread, const Side& in, const Side& out, size_t size, uint32_t flags,
                            bool consume) {
  if (in.pipe == out.pipe) {
    return Errno{EINVAL};
  }
  flags |= in.file->nonblocking() || out.file->nonblocking() ? SPLICE_F_NONBLOCK : 0;
  if (in.pipe->empty()) {
    return in.pipe->has_writers() ? in.fail(thread, {EAGAIN}, flags) : 0;
  }
  const Result<size_t> copied = static_cast<PipeEnd*>(out.file)->copy_from(*in.pipe, size);
  if (!copied) {
    return out.fail(thread, copied.error(), flags);
  }
  if (consume) {
    in.pipe->discard(*copied);
  }
  return copied;
}

// Only what the other side takes leaves the pipe.
SyscallResult from_pipe(Thread& thread, const Side& in, const Side& out, size_t size, uint32_t flags) {
  if ((out.file->status_flags & O_APPEND) != 0) {
    return Errno{EINVAL};
  }
  if (in.pipe->empty()) {
    return in.pipe->has_writers() ? in.fail(thread, {EAGAIN}, flags) : 0;
  }
  if (waits_for_turn(thread, out.file->node())) {
    return thread.block(OnSignal::kIgnore);
  }
  LentBytes lent;
  Bytes bytes = in.pipe->peek(size, lent);
  const Result<size_t> written = out.transfer(thread, bytes, &lent, (flags & SPLICE_F_MORE) != 0);
  if (!written) {
    return out.fail(thread, written.error(), flags);
  }
  in.pipe->discard(*written);
  bytes.resize(*written);
  auto take_back = [in, out, bytes = std::move(bytes)](CallState& failed) {
    failed.progress = 0;
    in.pipe->put_back(bytes);
    if (const Result<int64_t> at = out.offset ? out.offset.read() : Errno{EFAULT}) {
      std::ignore = out.offset.write(*at - std::ssize(bytes));
    }
  };
  if (waits_after_write(thread, *out.file, 0, std::move(take_back))) {
    thread.call.progress = static_cast<int64_t>(*written);
    return block_or_fail(thread);
  }
  return written;
}

// Only what the pipe has room for is read. The call's progress is what has come while it waits for a low-water mark.
SyscallResult into_pipe(Thread& thread, const Side& in, const Side& out, size_t wanted, uint32_t flags) {
  const size_t before = thread.call.progress;
  if (!out.pipe->has_readers() || out.pipe->full()) {
    return before > 0 ? SyscallResult(before) : out.fail(thread, {out.pipe->has_readers() ? EAGAIN : EPIPE}, flags);
  }
  size_t size = std::min(wanted - before, out.pipe->room());
  const int64_t offset = in.offset ? TRY(in.offset.read()) : OpenRegularFile::kAtPosition;
  if (TRY(waits_to_fetch(thread, *in.file, offset, size))) {
    return block_or_fail(thread);
  }
  Bytes bytes(size);
  const Result<size_t> got = in.transfer(thread, bytes);
  if (!got) {
    return in.fail(thread, got.error(), flags);
  }
  LentBytes lent;
  if (const Result<int64_t> end = in.offset ? in.offset.read() : in.file->seek(0, SEEK_CUR)) {
    lent.borrow(place_of(bytes), *in.file, *end - *got, *got);
  }
  const size_t total = before + TRY(out.transfer(thread, MutableByteView(bytes).first(*got), &lent));
  Socket* socket = in.file->as_socket();
  if (socket == nullptr || *got == 0 || *got == size || total >= socket->least_to_read() ||
      (flags & SPLICE_F_NONBLOCK) != 0 || (socket->poll() & (EPOLLIN | kEndsAnyWait)) != 0) {
    return total;
  }
  thread.call.progress = static_cast<int64_t>(total);
  return in.fail(thread, {EAGAIN}, flags);
}

SyscallResult sys_splice(Thread& thread, int in_fd, UserPtr<int64_t> in_offset, int out_fd, UserPtr<int64_t> out_offset,
                         size_t size, uint32_t flags) {
  if (still_waits_for_disk(thread)) {
    return block_or_fail(thread);
  }
  if (size == 0 || thread.call.stage == kStored) {
    return thread.call.progress;
  }
  TRY(check_flags(flags, kSpliceFlags));
  const Side in = TRY(Side::find(thread, in_fd, EPOLLIN, in_offset));
  const Side out = TRY(Side::find(thread, out_fd, EPOLLOUT, out_offset));
  if (!takes_splices(*in.file) || !takes_splices(*out.file)) {
    return Errno{EINVAL};
  }
  if (in.pipe != nullptr) {
    return out.pipe != nullptr ? between_pipes(thread, in, out, size, flags, /*consume=*/true)
                               : from_pipe(thread, in, out, size, flags);
  }
  return out.pipe != nullptr ? into_pipe(thread, in, out, size, flags) : Errno{EINVAL};
}

SyscallResult sys_tee(Thread& thread, int in_fd, int out_fd, size_t size, uint32_t flags) {
  TRY(check_flags(flags, kSpliceFlags));
  const Side in = TRY(Side::find(thread, in_fd, EPOLLIN));
  const Side out = TRY(Side::find(thread, out_fd, EPOLLOUT));
  if (in.pipe == nullptr || out.pipe == nullptr) {
    return Errno{EINVAL};
  }
  return size == 0 ? 0 : between_pipes(thread, in, out, size, flags, /*consume=*/false);
}

SyscallResult sys_vmsplice(Thread& thread, int fd, UserPtr<iovec> parts, size_t count, uint32_t flags) {
  TRY(check_flags(flags, kSpliceFlags));
  const bool writes = TRY(thread.file(fd))->open_for_writing();
  const Side side = TRY(Side::find(thread, fd, writes ? EPOLLOUT : EPOLLIN));
  if (side.pipe == nullptr) {
    return Errno{EBADF};
  }
  UserBuffer buffer = TRY(UserBuffer::from_iovec(parts, count));
  const auto write = [&](UserBuffer& source) { return side.file->take_spliced(thread, source, /*more=*/false); };
  const Result<size_t> moved = writes ? take_source(thread, *side.file, buffer, write)
                                      : static_cast<PipeEnd*>(side.file)->read(buffer, Pipe::Packets::kIgnored);
  return moved ? SyscallResult(moved) : side.fail(thread, moved.error(), flags);
}

}  // namespace

void add_splice_syscalls(SyscallTable& table) {
  table.add<sys_splice>(SYS_splice);
  table.add<sys_tee>(SYS_tee);
  table.add<sys_vmsplice>(SYS_vmsplice);
}

}  // namespace simclock::kernel
