#pragma once

#include <sys/msg.h>

#include <deque>

#include "base/bytes.h"
#include "guest/kernel/core/syscall.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/kernel/ipc/handover.h"

namespace simclock::kernel {

// A System V message queue.
struct MessageQueue {
  struct Message {
    int64_t type = 0;
    Bytes text;
  };

  ipc_perm& permissions() { return status.msg_perm; }

  msqid_ds status{};
  std::deque<Message> messages;
  WaitQueue senders;
  HandoverLine receivers;
};

void add_message_queue_syscalls(SyscallTable& table);

}  // namespace simclock::kernel
