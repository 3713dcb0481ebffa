// POSIX message queues. Each is a node in /dev/mqueue, which gives it a name, an owner and a lifetime.

#include <mqueue.h>
#include <sys/syscall.h>

#include <map>

#include "guest/kernel/files/calls/waiting.h"
#include "guest/kernel/files/tree/names.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/ipc/handover.h"
#include "guest/kernel/poll/events.h"
#include "guest/kernel/sysv/system_v.h"

namespace simclock::kernel {
namespace {

// Linux's limits for an ordinary user, which are also its defaults, and those for root.
constexpr mq_attr kUsualSize{.mq_maxmsg = 10, .mq_msgsize = 8192};
constexpr mq_attr kLargestSize{.mq_maxmsg = 65536, .mq_msgsize = 16 << 20};
constexpr uint32_t kPriorities = 32768;

// For RLIMIT_MSGQUEUE. Linux adds a record for each message, and one for each priority that may be in use.
uint64_t bytes_for(const mq_attr& size) {
  constexpr uint64_t kRecordBytes = 48;
  return size.mq_maxmsg * (size.mq_msgsize + kRecordBytes) +
         std::min<uint64_t>(size.mq_maxmsg, kPriorities) * kRecordBytes;
}

class Queue final : public Node {
 public:
  using Node::Node;
  ~Queue() override {
    if (bytes_of_maker) {
      *bytes_of_maker -= bytes_for(size);
    }
  }

  Result<std::shared_ptr<File>> open(Process& process, int flags) override;
  [[nodiscard]] bool full() const { return std::ssize(messages) >= size.mq_maxmsg; }

  mq_attr size = kUsualSize;
  std::shared_ptr<uint64_t> bytes_of_maker;
  std::multimap<uint32_t, Bytes, std::greater<>> messages;  // By priority, and then in order of sending.
  WaitQueue changes;
  HandoverLine senders, receivers;
};

class OpenQueue final : public NodeFile {
 public:
  OpenQueue(std::shared_ptr<Node> node, int flags) : NodeFile(std::move(node), flags) {
    queue().changes.add(wake_forwarder_);
  }

  Queue& queue() { return static_cast<Queue&>(*node()); }
  [[nodiscard]] bool pollable() const override { return true; }
  Events poll() override {
    return events_if(!queue().messages.empty(), kReadable) | events_if(!queue().full(), kWritable);
  }

 private:
  WakeForwarder wake_forwarder_{waiters};
};

Result<std::shared_ptr<File>> Queue::open(Process& /*process*/, int flags) {
  return std::make_shared<OpenQueue>(shared_from_this(), flags);
}

Result<Place> locate_queue(Thread& thread, UserString pointer) {
  const std::string name = TRY(read_path(pointer));
  if (name.empty() || name.find('/') != std::string::npos) {
    return Errno{name.empty() ? ENOENT : EACCES};
  }
  return locate(thread.process(), AT_FDCWD, "/dev/mqueue/" + name, LastLink::kKeep);
}

Result<std::shared_ptr<Node>> create_queue(Process& process, const Place& place, uint32_t mode, UserPtr<mq_attr> size) {
  const mq_attr wanted = size ? TRY(size.read()) : kUsualSize;
  const mq_attr& most = process.credentials.has(CAP_SYS_RESOURCE) ? kLargestSize : kUsualSize;
  if (wanted.mq_maxmsg <= 0 || wanted.mq_maxmsg > most.mq_maxmsg || wanted.mq_msgsize <= 0 ||
      wanted.mq_msgsize > most.mq_msgsize) {
    return Errno{EINVAL};
  }
  const std::shared_ptr<uint64_t> bytes =
      process.kernel()
          .system_v()
          .posix_queue_bytes.try_emplace(process.credentials.uid, std::make_shared<uint64_t>())
          .first->second;
  if (!place.node && *bytes + bytes_for(wanted) > process.limits[RLIMIT_MSGQUEUE].rlim_cur) {
    return Errno{EMFILE};
  }
  std::shared_ptr<Node> node = TRY(create_node<Queue>(process, place, S_IFREG | (mode & ACCESSPERMS)));
  static_cast<Queue&>(*node).size = {.mq_maxmsg = wanted.mq_maxmsg, .mq_msgsize = wanted.mq_msgsize};
  static_cast<Queue&>(*node).bytes_of_maker = bytes;
  *bytes += bytes_for(wanted);
  return node;
}

SyscallResult sys_mq_open(Thread& thread, UserString name, int flags, uint32_t mode, UserPtr<mq_attr> size) {
  Process& process = thread.process();
  TRY(thread.check_room_for_file());
  const Place place = TRY(locate_queue(thread, name));
  std::shared_ptr<Node> node = place.node;
  if ((flags & O_CREAT) != 0 && (!node || (flags & O_EXCL) != 0)) {
    node = TRY(create_queue(process, place, mode, size));
  } else if (dynamic_cast<Queue*>(node.get()) == nullptr) {
    return Errno{ENOENT};
  } else {
    const int access = flags & O_ACCMODE;
    TRY(node->check_access(process.credentials, (access != O_WRONLY ? R_OK : 0) | (access != O_RDONLY ? W_OK : 0)));
  }
  return thread.add_file(TRY(node->open(process, flags & (O_ACCMODE | O_NONBLOCK))), true);
}

SyscallResult sys_mq_unlink(Thread& thread, UserString name) {
  return remove_file(thread.process(), TRY(locate_queue(thread, name)));
}

Result<OpenQueue*> find_open_queue(Thread& thread, int fd) {
  auto* file = dynamic_cast<OpenQueue*>(TRY(thread.file(fd)));
  return file != nullptr ? Result<OpenQueue*>(file) : Errno{EBADF};
}

Status check_may_wait(Thread& thread, OpenQueue& file, UserPtr<timespec> deadline) {
  if (file.nonblocking() && !thread.call.handover) {
    return Errno{EAGAIN};
  }
  if (deadline && !thread.call.retried) {
    thread.call.deadline_base = TimeBase::kRealtime;
    thread.call.deadline = thread.kernel().when_clock_reads(CLOCK_REALTIME, TRY(read_duration(deadline)));
  }
  if (thread.deadline_passed()) {
    return Errno{ETIMEDOUT};
  }
  return {};
}

SyscallResult sys_mq_timedsend(Thread& thread, int fd, UserBytes text, size_t size, uint32_t priority,
                               UserPtr<timespec> deadline) {
  OpenQueue& file = *TRY(find_open_queue(thread, fd));
  Queue& queue = file.queue();
  if (priority >= kPriorities || !file.open_for_writing()) {
    return Errno{priority >= kPriorities ? EINVAL : EBADF};
  }
  if (size > static_cast<size_t>(queue.size.mq_msgsize)) {
    return Errno{EMSGSIZE};
  }
  if (finished_handover(thread) != nullptr) {
    return 0;
  }
  Bytes message(size);
  TRY(machine::copy_from_user(message, text.address));
  const auto put_into = [&](Handover& handover) {
    handover.label = priority;
    handover.text = message;
  };
  if (queue.full()) {
    TRY(check_may_wait(thread, file, deadline));
    put_into(queue.senders.join(thread));
    return thread.block();
  }
  const bool is_taken = queue.receivers.serve([&](Handover& receiver) {
    put_into(receiver);
    receiver.finish();
    return true;
  });
  if (!is_taken) {
    queue.messages.emplace(priority, std::move(message));
    queue.changes.notify(kReadable);
  }
  return 0;
}

SyscallResult sys_mq_timedreceive(Thread& thread, int fd, UserBytes text, size_t room, UserPtr<uint32_t> priority,
                                  UserPtr<timespec> deadline) {
  OpenQueue& file = *TRY(find_open_queue(thread, fd));
  Queue& queue = file.queue();
  if (!file.open_for_reading() || room < static_cast<size_t>(queue.size.mq_msgsize)) {
    return Errno{file.open_for_reading() ? EMSGSIZE : EBADF};
  }
  const auto deliver = [&](uint32_t its_priority, const Bytes& message) -> SyscallResult {
    TRY(priority.write_if_set(its_priority));
    TRY(machine::copy_to_user(text.address, message));
    return std::ssize(message);
  };
  if (const Handover* given = finished_handover(thread)) {
    return deliver(given->label, given->text);
  }
  if (queue.messages.empty()) {
    TRY(check_may_wait(thread, file, deadline));
    queue.receivers.join(thread);
    return thread.block();
  }
  const auto message = queue.messages.extract(queue.messages.begin());
  const bool is_refilled = queue.senders.serve([&](Handover& sender) {
    queue.messages.emplace(sender.label, std::move(sender.text));
    sender.finish();
    return true;
  });
  if (!is_refilled) {
    queue.changes.notify(kWritable);
  }
  return deliver(message.key(), message.mapped());
}

SyscallResult sys_mq_getsetattr(Thread& thread, int fd, UserPtr<mq_attr> wanted, UserPtr<mq_attr> old) {
  OpenQueue& file = *TRY(find_open_queue(thread, fd));
  mq_attr before = file.queue().size;
  before.mq_flags = file.status_flags & O_NONBLOCK;
  before.mq_curmsgs = std::ssize(file.queue().messages);
  if (wanted) {
    const int64_t flags = TRY(wanted.read()).mq_flags;
    TRY(check_flags(flags, O_NONBLOCK));
    file.status_flags = (file.status_flags & ~O_NONBLOCK) | static_cast<int>(flags);
  }
  return old.write_if_set(before);
}

}  // namespace

void add_message_queue_calls(SyscallTable& table) {
  table.add<sys_mq_open>(SYS_mq_open);
  table.add<sys_mq_unlink>(SYS_mq_unlink);
  table.add<sys_mq_timedsend>(SYS_mq_timedsend);
  table.add<sys_mq_timedreceive>(SYS_mq_timedreceive);
  table.add<sys_mq_getsetattr>(SYS_mq_getsetattr);
}

}  // namespace simclock::kernel
