// Requests that wait for time or readiness, or that act on a ring itself.

#include <sys/time.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/uring/operations.h"
#include "guest/kernel/uring/ring.h"

namespace simclock::kernel {
namespace {

SyscallResult do_nothing(Thread&, RingRequest&) { return 0; }

SyscallResult poll(Thread& thread, RingRequest& request) {
  const Events awaited = request.entry.poll32_events | EPOLLERR | EPOLLHUP | EPOLLRDHUP;
  File& file = *request.file;
  const Events ready = file.poll() & awaited;
  const bool repeats = (request.entry.len & IORING_POLL_ADD_MULTI) != 0 && request.ring.queues.has_room_to_post();
  if (!file.pollable() || (ready != 0 && !repeats)) {
    return ready != 0 ? SyscallResult(ready) : Errno{EINVAL};
  }
  thread.wait_on(file.waiters, awaited);
  if (ready != 0) {
    request.ring.post(request.entry.user_data, static_cast<int32_t>(ready), IORING_CQE_F_MORE);
  }
  return thread.block();
}

Status check_poll(Thread&, RingRequest& request) { return check_flags(request.entry.len, IORING_POLL_ADD_MULTI); }

// The oldest of that kind whose user data is in the entry's `addr`.
Result<RingRequest*> find_named(const RingRequest& by, uint8_t opcode) {
  for (const uint64_t id : by.ring.with_user_data(by.entry.addr)) {
    if (RingRequest* other = by.ring.find(id); other->entry.opcode == opcode) {
      return other;
    }
  }
  return Errno{ENOENT};
}

SyscallResult change_poll(Thread&, RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  TRY(check_flags(entry.len, IORING_POLL_ADD_MULTI | IORING_POLL_UPDATE_EVENTS | IORING_POLL_UPDATE_USER_DATA));
  RingRequest& changed = *TRY(find_named(request, IORING_OP_POLL_ADD));
  if (entry.len == 0) {
    return request.ring.cancel(changed.id);
  }
  if ((entry.len & IORING_POLL_UPDATE_EVENTS) != 0) {
    changed.entry.poll32_events = entry.poll32_events;
  }
  if ((entry.len & IORING_POLL_UPDATE_USER_DATA) != 0) {
    request.ring.change_user_data(changed, entry.off);
  }
  changed.make_ready();
  return 0;
}

Status prepare_timeout(Thread&, RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  TRY(check_flags(entry.timeout_flags, IORING_TIMEOUT_ABS | IORING_TIMEOUT_CLOCK_MASK | IORING_TIMEOUT_ETIME_SUCCESS));
  if (entry.len != 1 || (entry.timeout_flags & IORING_TIMEOUT_CLOCK_MASK) == IORING_TIMEOUT_CLOCK_MASK ||
      (entry.opcode == IORING_OP_LINK_TIMEOUT && entry.off != 0)) {
    return Errno{EINVAL};
  }
  // Unlike system calls, it takes nanoseconds that make more than a second.
  timespec time = TRY(UserPtr<timespec>{entry.addr}.read());
  const int64_t more_seconds = std::max<int64_t>(time.tv_nsec, 0) / std::nano::den;
  time.tv_nsec -= more_seconds * std::nano::den;
  request.span = TRY(to_duration(time)) + std::min<Duration>(std::chrono::seconds(more_seconds), kForever);
  return {};
}

SyscallResult time_out(Thread& thread, RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  const uint64_t others = request.ring.completions - request.ring.timeouts;
  if (!thread.call.retried && entry.off != 0) {
    request.completions_awaited = others + static_cast<uint32_t>(entry.off);
  }
  const bool is_absolute = (entry.timeout_flags & IORING_TIMEOUT_ABS) != 0;
  const int clock =
      is_absolute && (entry.timeout_flags & IORING_TIMEOUT_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  if (!is_absolute) {
    request.span = thread.kernel().monotonic() + std::min(request.span, kForever);
    request.entry.timeout_flags = (entry.timeout_flags | IORING_TIMEOUT_ABS) & ~IORING_TIMEOUT_CLOCK_MASK;
  }
  if (request.completions_awaited != 0 && others >= request.completions_awaited) {
    return 0;
  }
  thread.call.deadline = thread.kernel().when_clock_reads(clock, request.span);
  thread.call.deadline_base = base_of(clock);
  if (thread.deadline_passed() && thread.call.retried) {
    return Errno{ETIME};
  }
  if (request.completions_awaited != 0) {
    thread.wait_on(request.ring.waiters, EPOLLIN);
  }
  return thread.block();
}

Status read_timeout_change(Thread&, RingRequest& request) {
  const uint32_t flags = request.entry.timeout_flags;
  if ((flags & IORING_TIMEOUT_UPDATE_MASK) == 0) {
    return check_flags(flags, 0);
  }
  TRY(check_flags(flags, IORING_TIMEOUT_UPDATE_MASK | IORING_TIMEOUT_ABS));
  request.span = TRY(read_duration(UserPtr<timespec>{request.entry.addr2}));
  return {};
}

SyscallResult change_timeout(Thread&, RingRequest& request) {
  const uint32_t flags = request.entry.timeout_flags;
  RingRequest& changed =
      *TRY(find_named(request, (flags & IORING_LINK_TIMEOUT_UPDATE) != 0 ? IORING_OP_LINK_TIMEOUT : IORING_OP_TIMEOUT));
  if (flags == 0) {
    return request.ring.cancel(changed.id);
  }
  changed.span = request.span;
  changed.entry.timeout_flags = (changed.entry.timeout_flags & ~IORING_TIMEOUT_ABS) | (flags & IORING_TIMEOUT_ABS);
  changed.completions_awaited = 0;
  changed.make_ready();
  return 0;
}

SyscallResult cancel(Thread& thread, RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  const auto has = [&](uint32_t flag) { return (entry.cancel_flags & flag) != 0; };
  TRY(check_flags(entry.cancel_flags, 2 * IORING_ASYNC_CANCEL_FD_FIXED - 1));
  if (has(IORING_ASYNC_CANCEL_FD) && has(IORING_ASYNC_CANCEL_ANY)) {
    return Errno{EINVAL};
  }
  Ring& ring = request.ring;
  std::shared_ptr<File> file;
  if (has(IORING_ASYNC_CANCEL_FD)) {
    const bool is_fixed = has(IORING_ASYNC_CANCEL_FD_FIXED) || request.has_flag(IOSQE_FIXED_FILE);
    file = TRY(is_fixed ? ring.files.share(entry.fd) : thread.descriptors().share_current(entry.fd));
  }
  std::vector<uint64_t> ids = file || has(IORING_ASYNC_CANCEL_ANY)
                                  ? ring.find([&](const RingRequest& other) { return !file || other.file == file; })
                                  : ring.with_user_data(entry.addr);
  std::erase_if(ids, [&](uint64_t id) { return id == request.id || ring.find(id)->watched_id != 0; });
  if (!has(IORING_ASYNC_CANCEL_ALL | IORING_ASYNC_CANCEL_ANY)) {
    return ids.empty() ? Errno{ENOENT} : ring.cancel(ids.front());
  }
  for (const uint64_t id : ids) {
    std::ignore = ring.cancel(id);
  }
  return std::ssize(ids);
}

SyscallResult provide_buffers(Thread&, RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  if (entry.off > UINT16_MAX) {
    return Errno{E2BIG};
  }
  const io_uring_buf first{.addr = entry.addr, .len = entry.len, .bid = static_cast<uint16_t>(entry.off)};
  return request.ring.provided.provide(entry.buf_group, first, entry.fd);
}

SyscallResult remove_buffers(Thread&, RingRequest& request) {
  return request.ring.provided.remove(request.entry.buf_group, request.entry.fd);
}

SyscallResult update_files(Thread& thread, RingRequest& request) {
  if (static_cast<uint32_t>(request.entry.off) == IORING_FILE_INDEX_ALLOC) {
    return request.ring.files.add(thread, {request.entry.addr}, request.entry.len);
  }
  return request.ring.files.update(thread, request.entry.off, {request.entry.addr}, request.entry.len);
}

SyscallResult message_ring(Thread&, RingRequest& request) {
  auto* other = dynamic_cast<Ring*>(request.file.get());
  if (other == nullptr || request.entry.addr != IORING_MSG_DATA || request.entry.msg_ring_flags != 0) {
    return Errno{other == nullptr ? EBADFD : EINVAL};
  }
  other->post(request.entry.off, static_cast<int32_t>(request.entry.len));
  return 0;
}

}  // namespace

void add_control_operations(Operations& table) {
  table[IORING_OP_NOP] = {do_nothing};
  table[IORING_OP_POLL_ADD] = {poll, check_poll, Operation::kNeedsFile};
  table[IORING_OP_POLL_REMOVE] = {change_poll};
  table[IORING_OP_TIMEOUT] = table[IORING_OP_LINK_TIMEOUT] = {time_out, prepare_timeout};
  table[IORING_OP_TIMEOUT_REMOVE] = {change_timeout, read_timeout_change};
  table[IORING_OP_ASYNC_CANCEL] = {cancel};
  table[IORING_OP_PROVIDE_BUFFERS] = {provide_buffers};
  table[IORING_OP_REMOVE_BUFFERS] = {remove_buffers};
  table[IORING_OP_FILES_UPDATE] = {update_files};
  table[IORING_OP_MSG_RING] = {message_ring, nullptr, Operation::kNeedsFile};
}

}  // namespace simclock::kernel
