#pragma once

// What the socket calls share.

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

// A call that has waited keeps the socket that it began with, whatever became of the descriptor.
inline Result<Socket*> find_socket(Thread& thread, int fd) {
  File* file = thread.call.file ? thread.call.file.get() : TRY(thread.descriptors().get(fd));
  Socket* socket = file->as_socket();
  return socket != nullptr ? Result<Socket*>(socket) : Errno{ENOTSOCK};
}

// Waits for EPOLLIN or EPOLLOUT, unless `flags` or the socket forbid it or its timeout has run out. In that case the
// result is the call's progress, or `otherwise` if there is none.
inline SyscallResult wait_for_socket(Thread& thread, int fd, Socket& socket, Events direction, int flags = 0,
                                     Errno otherwise = {EAGAIN}) {
  if ((flags & MSG_DONTWAIT) != 0 || socket.nonblocking() || thread.deadline_passed()) {
    return thread.call.progress > 0 ? SyscallResult(thread.call.progress) : otherwise;
  }
  if (!thread.call.retried) {
    const Duration timeout = socket.timeout(direction);
    thread.call.deadline = timeout == kForever ? kNever : thread.kernel().after(timeout);
    thread.call.file = TRY(thread.descriptors().share(fd));
  }
  thread.wait_on(socket.waiters, direction | kAlwaysPolled);
  return thread.block(thread.call.deadline == kNever ? OnSignal::kRestart : OnSignal::kInterrupt);
}

void add_message_syscalls(SyscallTable& table);

}  // namespace simclock::kernel
