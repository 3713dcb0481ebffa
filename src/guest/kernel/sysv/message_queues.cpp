#include "guest/kernel/sysv/message_queues.h"

#include <sys/syscall.h>

#include <algorithm>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/sysv/system_v.h"

namespace simclock::kernel {
namespace {

using Message = MessageQueue::Message;

// Linux's defaults.
constexpr int kMostQueues = 32000;
constexpr int kLongestMessage = 8192;
constexpr int kQueueBytes = 16384;

ObjectTable<MessageQueue>& queues_of(Thread& thread) { return thread.kernel().system_v().queues; }

Result<MessageQueue*> find_queue(Thread& thread, int id, int access) {
  const Result<MessageQueue*> queue = queues_of(thread).find(thread, id, access);
  return queue.is(EINVAL) && thread.call.retried ? Errno{EIDRM} : queue;
}

Result<int> create_queue(Thread& thread, key_t key, int flags) {
  if (queues_of(thread).by_id.size() >= kMostQueues) {
    return Errno{ENOSPC};
  }
  auto& [id, queue] = queues_of(thread).add(thread, key, flags);
  queue.status.msg_qbytes = kQueueBytes;
  queue.status.msg_ctime = seconds_now(thread.kernel());
  return id;
}

SyscallResult sys_msgget(Thread& thread, key_t key, int flags) {
  return queues_of(thread).get(thread, key, flags, [&] { return create_queue(thread, key, flags); });
}

bool lacks_room(const msqid_ds& status, size_t size) {
  return status.msg_cbytes + size > status.msg_qbytes || status.msg_qnum >= status.msg_qbytes;
}

bool wait_again_to_send(Thread& thread) {
  const machine::Registers& arguments = thread.context.registers;
  const Result<MessageQueue*> queue = find_queue(thread, static_cast<int>(arguments.rdi), kIpcWrite);
  const bool must_wait = queue && lacks_room((*queue)->status, arguments.rdx);
  if (must_wait) {
    thread.wait_on((*queue)->senders);
  }
  return must_wait;
}

// Type 0 asks for any, and a negative one for those up to its magnitude.
bool suits(int64_t type, int64_t wanted, int flags) {
  return wanted <= 0 ? wanted == 0 || -type >= wanted : (type == wanted) != ((flags & MSG_EXCEPT) != 0);
}

Status check_fits(const Bytes& text, int64_t room, int flags) {
  return std::ssize(text) <= room || (flags & MSG_NOERROR) != 0 ? Status{} : Errno{E2BIG};
}

void note_receipt(MessageQueue& queue, Thread& receiver) {
  queue.status.msg_lrpid = receiver.process().pid;
  queue.status.msg_rtime = seconds_now(receiver.kernel());
}

bool hand_to_receiver(MessageQueue& queue, const Message& message) {
  return queue.receivers.serve([&](Handover& receiver) {
    const machine::Registers& arguments = receiver.thread.context.registers;
    const auto flags = static_cast<int>(arguments.r8);
    if (!suits(message.type, static_cast<int64_t>(arguments.r10), flags)) {
      return false;
    }
    const Status fits = check_fits(message.text, static_cast<int64_t>(arguments.rdx), flags);
    receiver.finish(fits);
    if (!fits) {
      return false;
    }
    receiver.label = message.type;
    receiver.text = message.text;
    note_receipt(queue, receiver.thread);
    return true;
  });
}

// A message is its type, and then its text.
SyscallResult sys_msgsnd(Thread& thread, int id, UserPtr<int64_t> buffer, size_t size, int flags) {
  const int64_t type = TRY(buffer.read());
  if (size > kLongestMessage || type < 1) {
    return Errno{EINVAL};
  }
  MessageQueue& queue = *TRY(find_queue(thread, id, kIpcWrite));
  msqid_ds& status = queue.status;
  if (lacks_room(status, size)) {
    if ((flags & IPC_NOWAIT) != 0) {
      return Errno{EAGAIN};
    }
    thread.wait_on(queue.senders);
    return thread.block(OnSignal::kInterrupt, wait_again_to_send);
  }
  Message message{type, Bytes(size)};
  TRY(machine::copy_from_user(message.text, (buffer + 1).address));
  status.msg_lspid = thread.process().pid;
  status.msg_stime = seconds_now(thread.kernel());
  if (!hand_to_receiver(queue, message)) {
    queue.messages.push_back(std::move(message));
    status.msg_cbytes += size;
    ++status.msg_qnum;
  }
  return 0;
}

// The first that suits, and for a negative type the lowest.
std::deque<Message>::iterator choose_message(std::deque<Message>& messages, int64_t type, int flags) {
  if (type < 0) {
    const auto lowest = std::ranges::min_element(messages, {}, &Message::type);
    return lowest != messages.end() && suits(lowest->type, type, flags) ? lowest : messages.end();
  }
  return std::ranges::find_if(messages, [&](const Message& held) { return suits(held.type, type, flags); });
}

Result<int64_t> deliver(int64_t type, ByteView text, UserPtr<int64_t> buffer, int64_t room) {
  const int64_t size = std::min<int64_t>(room, std::ssize(text));
  TRY(buffer.write(type));
  TRY(machine::copy_to_user((buffer + 1).address, text.first(size)));
  return size;
}

SyscallResult sys_msgrcv(Thread& thread, int id, UserPtr<int64_t> buffer, int64_t room, int64_t type, int flags) {
  // MSG_COPY takes `type` for a place in the queue, and leaves the message there.
  const bool copies = (flags & MSG_COPY) != 0;
  if (room < 0 || (copies && (flags & (MSG_EXCEPT | IPC_NOWAIT)) != IPC_NOWAIT)) {
    return Errno{EINVAL};
  }
  if (const Handover* given = finished_handover(thread)) {
    TRY(*given->outcome);
    return deliver(given->label, given->text, buffer, room);
  }
  MessageQueue& queue = *TRY(find_queue(thread, id, kIpcRead));
  const auto chosen =
      copies ? queue.messages.begin() + static_cast<int64_t>(std::min<uint64_t>(type, queue.messages.size()))
             : choose_message(queue.messages, type, flags);
  if (chosen == queue.messages.end()) {
    if ((flags & IPC_NOWAIT) != 0) {
      return Errno{ENOMSG};
    }
    queue.receivers.join(thread);
    return thread.block(OnSignal::kInterrupt);
  }
  TRY(check_fits(chosen->text, room, flags));
  const int64_t size = TRY(deliver(chosen->type, chosen->text, buffer, room));
  if (copies) {
    return size;
  }
  queue.status.msg_cbytes -= chosen->text.size();
  --queue.status.msg_qnum;
  note_receipt(queue, thread);
  queue.messages.erase(chosen);
  queue.senders.notify();
  return size;
}

Status change_queue(Thread& thread, int id, int command, UserPtr<msqid_ds> status) {
  MessageQueue& queue = *TRY(queues_of(thread).find_owned(thread, id));
  queue.senders.notify();
  queue.receivers.serve([](Handover& receiver) {
    receiver.thread.wake();
    return false;
  });
  if (command == IPC_RMID) {
    queues_of(thread).by_id.erase(id);
    return {};
  }
  const msqid_ds wanted = TRY(status.read());
  if (wanted.msg_qbytes > kQueueBytes && !thread.process().credentials.has(CAP_SYS_RESOURCE)) {
    return Errno{EPERM};
  }
  change_permissions(queue.status.msg_perm, wanted.msg_perm);
  queue.status.msg_qbytes = wanted.msg_qbytes;
  queue.status.msg_ctime = seconds_now(thread.kernel());
  return {};
}

// As words, since `msginfo` ends in padding. MSG_INFO puts what is in use in place of three limits that mean nothing.
std::array<uint32_t, 8> info_for(const ObjectTable<MessageQueue>& queues, int command) {
  constexpr uint32_t kSegmentBytes = 16, kSegments = 0xffff;
  const bool in_use = command == MSG_INFO;
  const auto pool = static_cast<uint32_t>(in_use ? queues.by_id.size() : kMostQueues * (kQueueBytes / 1024));
  const auto messages =
      static_cast<uint32_t>(in_use ? queues.total([](const msqid_ds& each) { return each.msg_qnum; }) : kQueueBytes);
  const auto bytes =
      static_cast<uint32_t>(in_use ? queues.total([](const msqid_ds& each) { return each.msg_cbytes; }) : kQueueBytes);
  return {pool, messages, kLongestMessage, kQueueBytes, kMostQueues, kSegmentBytes, bytes, kSegments};
}

SyscallResult sys_msgctl(Thread& thread, int id, int command, UserPtr<msqid_ds> status) {
  switch (command) {
    case IPC_INFO:
    case MSG_INFO:
      return queues_of(thread).report_info(status.address, info_for(queues_of(thread), command));
    case IPC_STAT:
    case MSG_STAT:
    case MSG_STAT_ANY:
      return queues_of(thread).report_status(thread, id, command, status.address, command == MSG_STAT_ANY);
    case IPC_SET:
    case IPC_RMID:
      return change_queue(thread, id, command, status);
    default:
      return Errno{EINVAL};
  }
}

}  // namespace

void add_message_queue_syscalls(SyscallTable& table) {
  table.add<sys_msgget>(SYS_msgget);
  table.add<sys_msgsnd>(SYS_msgsnd);
  table.add<sys_msgrcv>(SYS_msgrcv);
  table.add<sys_msgctl>(SYS_msgctl);
}

}  // namespace simclock::kernel
