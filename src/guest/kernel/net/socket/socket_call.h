#pragma once

// What the socket calls share.

#include "guest/kernel/files/calls/waiting.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

inline Result<Socket*> find_socket(Thread& thread, int fd) {
  Socket* socket = TRY(thread.file(fd))->as_socket();
  return socket != nullptr ? Result<Socket*>(socket) : Errno{ENOTSOCK};
}

void add_message_syscalls(SyscallTable& table);

}  // namespace simclock::kernel
