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

// Whether a waiting call still cannot go on. It reads the call's arguments from the thread's registers.
using IsHeldUp = bool (*)(MessageQueue& queue, const machine::Registers& arguments);

template <IsHeldUp is_held_up, int kAccess>
bool wait_again(Thread& thread) {
  const machine::Registers& arguments = thread.context.registers;
  const Result<MessageQueue*> queue = find_queue(thread, static_cast<int>(arguments.rdi), kAccess);
  const bool must_wait = queue && is_held_up(**queue, arguments);
  if (must_wait) {
    thread.wait_on((*queue)->changes);
  }
  return must_wait;
}

template <IsHeldUp is_held_up, int kAccess>
SyscallResult wait_for_change(Thread& thread, MessageQueue& queue) {
  thread.wait_on(queue.changes);
  return thread.block(OnSignal::kInterrupt, wait_again<is_held_up, kAccess>);
}

bool lacks_room(const msqid_ds& status, size_t size) {
  return status.msg_cbytes + size > status.msg_qbytes || status.msg_qnum >= status.msg_qbytes;
}

bool holds_up_sender(MessageQueue& queue, const machine::Registers& arguments) {
  return lacks_room(queue.status, arguments.rdx);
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
    return (flags & IPC_NOWAIT) != 0 ? Errno{EAGAIN} : wait_for_change<holds_up_sender, kIpcWrite>(thread, queue);
  }
  Bytes text(size);
  TRY(machine::copy_from_user(text, (buffer + 1).address));
  queue.messages.push_back({type, std::move(text)});
  status.msg_cbytes += size;
  ++status.msg_qnum;
  status.msg_lspid = thread.process().pid;
  status.msg_stime = seconds_now(thread.kernel());
  queue.changes.notify();
  return 0;
}

// Type 0 asks for the first, and a negative one for the lowest up to its magnitude.
std::deque<Message>::iterator choose_message(std::deque<Message>& messages, int64_t type, bool except) {
  if (type < 0) {
    const auto lowest = std::ranges::min_element(messages, {}, &Message::type);
    return lowest != messages.end() && -lowest->type >= type ? lowest : messages.end();
  }
  return std::ranges::find_if(messages,
                              [&](const Message& held) { return type == 0 || (held.type == type) != except; });
}

bool holds_up_receiver(MessageQueue& queue, const machine::Registers& arguments) {
  const auto type = static_cast<int64_t>(arguments.r10);
  return choose_message(queue.messages, type, (arguments.r8 & MSG_EXCEPT) != 0) == queue.messages.end();
}

SyscallResult sys_msgrcv(Thread& thread, int id, UserPtr<int64_t> buffer, int64_t room, int64_t type, int flags) {
  // MSG_COPY takes `type` for a place in the queue, and leaves the message there.
  const bool copies = (flags & MSG_COPY) != 0;
  if (room < 0 || (copies && (flags & (MSG_EXCEPT | IPC_NOWAIT)) != IPC_NOWAIT)) {
    return Errno{EINVAL};
  }
  MessageQueue& queue = *TRY(find_queue(thread, id, kIpcRead));
  const auto chosen =
      copies ? queue.messages.begin() + static_cast<int64_t>(std::min<uint64_t>(type, queue.messages.size()))
             : choose_message(queue.messages, type, (flags & MSG_EXCEPT) != 0);
  if (chosen == queue.messages.end()) {
    return (flags & IPC_NOWAIT) != 0 ? Errno{ENOMSG} : wait_for_change<holds_up_receiver, kIpcRead>(thread, queue);
  }
  if (std::ssize(chosen->text) > room && (flags & MSG_NOERROR) == 0) {
    return Errno{E2BIG};
  }
  const int64_t size = std::min<int64_t>(room, std::ssize(chosen->text));
  TRY(buffer.write(chosen->type));
  TRY(machine::copy_to_user((buffer + 1).address, ByteView(chosen->text).first(size)));
  if (copies) {
    return size;
  }
  queue.status.msg_cbytes -= chosen->text.size();
  --queue.status.msg_qnum;
  queue.status.msg_lrpid = thread.process().pid;
  queue.status.msg_rtime = seconds_now(thread.kernel());
  queue.messages.erase(chosen);
  queue.changes.notify();
  return size;
}

Status change_queue(Thread& thread, int id, int command, UserPtr<msqid_ds> status) {
  MessageQueue& queue = *TRY(queues_of(thread).find_owned(thread, id));
  queue.changes.notify();
  if (command == IPC_RMID) {
    queues_of(thread).by_id.erase(id);
    return {};
  }
  const msqid_ds wanted = TRY(status.read());
  if (wanted.msg_qbytes > kQueueBytes && !thread.process().credentials.privileged()) {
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
