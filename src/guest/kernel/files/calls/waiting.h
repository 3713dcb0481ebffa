#pragma once

#include <signal.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/files/signal_owner.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

inline constexpr Events kEndsAnyWait = EPOLLERR | EPOLLHUP | EPOLLRDHUP;

// For Thread::block, in a call that can go on just when its file polls as ready.
template <Events kDirection>
bool wait_again_until(Thread& thread) {
  File& file = *thread.call.file;
  const bool must_wait = !file.nonblocking() && (file.poll() & (kDirection | kEndsAnyWait)) == 0;
  if (must_wait) {
    thread.wait_on(file.waiters, kDirection | kEndsAnyWait);
  }
  return must_wait;
}

inline void begin_waiting(Thread& thread, int fd, File& file, Events direction) {
  if (!thread.call.file) {
    thread.call.file = *thread.share_file(fd);
    if (const Duration timeout = file.timeout(direction); timeout != kForever) {
      thread.call.deadline = thread.kernel().after(timeout);
      thread.call.on_stop = file.as_socket() != nullptr ? OnStop::kInterrupt : OnStop::kWaitOn;
    }
  }
}

// After a read (EPOLLIN) or write (EPOLLOUT) that could not finish: waits, or ends the call with its progress so far.
inline SyscallResult wait_until_ready(Thread& thread, int fd, File& file, Events direction, bool may_wait = true) {
  CallState& call = thread.call;
  if (awaits_source(thread)) [[unlikely]] {
    begin_waiting(thread, fd, file, direction);
    return thread.block(OnSignal::kIgnore);
  }
  if (direction == EPOLLOUT && file.signal_owner) [[unlikely]] {
    file.signal_owner->wants_room = true;
  }
  if (!may_wait || file.nonblocking() || thread.deadline_passed()) {
    return call.progress > 0 ? SyscallResult(call.progress) : Errno{EAGAIN};
  }
  begin_waiting(thread, fd, file, direction);
  thread.wait_on(file.waiters, direction | kEndsAnyWait);
  // A terminal, the one such file with a node, may end a read with less than would make it readable.
  // A socket takes a write with less room than would make it writable.
  const bool follows_poll =
      &file == call.file.get() && file.node() == nullptr && (direction == EPOLLIN || file.as_socket() == nullptr);
  const auto wait_again = direction == EPOLLIN ? wait_again_until<EPOLLIN> : wait_again_until<EPOLLOUT>;
  return thread.block(call.deadline == kNever ? OnSignal::kRestart : OnSignal::kInterrupt,
                      follows_poll ? wait_again : nullptr);
}

// Ends a write that met an error. One that has made progress leaves the error for the next, though a pipe still raises
// its signal. Of sockets, only streams raise one.
inline SyscallResult end_failed_write(Thread& thread, File& file, Errno error) {
  const int64_t progress = thread.call.progress;
  if (const Socket* socket = file.as_socket();
      error.code == EPIPE && (socket == nullptr || (socket->is_stream() && progress == 0))) {
    socket == nullptr ? thread.raise(SIGPIPE) : socket->raise_sigpipe(thread);
  }
  return progress > 0 ? SyscallResult(progress) : error;
}

}  // namespace simclock::kernel
