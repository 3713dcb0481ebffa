#pragma once

#include <sys/msg.h>

#include <deque>
#include <map>

#include "base/bytes.h"
#include "guest/kernel/core/syscall.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

// One guest's System V message queues.
struct MessageQueues {
  struct Message {
    int64_t type = 0;
    Bytes text;
  };
  struct Queue {
    msqid_ds status{};
    std::deque<Message> messages;
    WaitQueue changes;
  };

  std::map<int, Queue> by_id;
  int next_id = 0;
};

void add_message_queue_syscalls(SyscallTable& table);

}  // namespace simclock::kernel
