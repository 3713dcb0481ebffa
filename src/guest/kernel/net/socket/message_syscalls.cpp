// Sending and receiving. An attempt fails with EAGAIN when the call has to wait; `done` counts the bytes of the present
// message that earlier attempts have moved. A message that can wait no longer ends with those.

#include <sys/syscall.h>

#include <csignal>
#include <cstddef>

#include "guest/kernel/core/clocks.h"
#include "guest/kernel/files/signal_owner.h"
#include "guest/kernel/net/socket/socket_call.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kMaxBatch = 1024;  // UIO_MAXIOV

// struct msghdr and struct mmsghdr, with the guest's pointers marked as such.
struct MessageHeader {
  UserBytes name;
  uint32_t name_size = 0;
  UserPtr<iovec> parts;
  size_t part_count = 0;
  UserBytes controls;
  size_t controls_size = 0;
  int flags = 0;
};
struct BatchEntry {
  MessageHeader header;
  uint32_t size = 0;
};
static_assert(sizeof(MessageHeader) == sizeof(msghdr) && sizeof(BatchEntry) == sizeof(mmsghdr));

Status check_sizes(const MessageHeader& header) {
  if (header.name && header.name_size > INT_MAX) {
    return Errno{EINVAL};
  }
  return header.part_count <= kMaxBatch ? Status{} : Errno{EMSGSIZE};
}

bool may_wait(const Socket& socket, int flags) { return (flags & MSG_DONTWAIT) == 0 && !socket.nonblocking(); }

Result<size_t> try_send(Thread& thread, Socket& socket, UserBuffer& buffer, Outgoing message, int64_t& done) {
  socket.user_footprint.note_write(thread.context.registers);
  buffer.skip(done);
  if (done > 0) {
    message.controls = nullptr;
    message.has_begun = true;
  }
  while (true) {
    const Result<size_t> sent = take_source(thread, socket, buffer, [&](UserBuffer& source) {
      const Result<size_t> count = socket.send(thread, source, message);
      if (count) {
        message.controls = nullptr;
        message.has_begun = true;
      }
      return count;
    });
    if (!sent) {
      if (sent.is(EPIPE) && done == 0 && socket.is_stream() && (message.flags & MSG_NOSIGNAL) == 0) {
        socket.raise_sigpipe(thread);
      }
      const bool waits = awaits_source(thread) || (sent.is(EAGAIN) && socket.can_wait(thread, message.flags));
      return done == 0 || waits ? sent : Result<size_t>(done);
    }
    thread.kernel().charge_for_copy(*sent);
    done += *sent;
    if (awaits_source(thread)) [[unlikely]] {
      return Errno{EAGAIN};
    }
    if (socket.signal_owner && buffer.remaining() > 0) [[unlikely]] {
      socket.signal_owner->wants_room = true;
    }
    if (buffer.remaining() == 0 || !socket.is_stream() || !may_wait(socket, message.flags)) {
      return done;
    }
  }
}

Result<size_t> receive_enough(Socket& socket, UserBuffer& buffer, Incoming& message, int64_t& done) {
  const size_t least = message.has(MSG_WAITALL) && socket.is_stream() ? SIZE_MAX : socket.least_to_read();
  if (done == 0 && (least == 1 || !may_wait(socket, message.flags) || message.has(MSG_OOB))) {
    return socket.receive(buffer, message);
  }
  if (!message.has(MSG_PEEK)) {
    return socket.receive_at_least(least, buffer, message, done);
  }
  // A peek at a Unix socket never waits for more.
  const size_t seen = TRY(socket.receive(buffer, message));
  const bool more_may_come = socket.kind().family != AF_UNIX && (socket.poll() & (EPOLLRDHUP | kAlwaysPolled)) == 0;
  const bool waits = buffer.remaining() > 0 && more_may_come && message.can_wait && !message.meets_urgent_mark;
  return waits ? Errno{EAGAIN} : Result<size_t>(seen);
}

Result<size_t> try_receive(Thread& thread, Socket& socket, UserBuffer& buffer, Incoming& message, int64_t& done) {
  socket.user_footprint.note_read(thread.context.registers);
  message.can_wait = socket.can_wait(thread, message.flags);
  const size_t room = buffer.remaining() - std::min<size_t>(done, buffer.remaining());
  const Result<size_t> received = receive_enough(socket, buffer, message, done);
  thread.kernel().charge_for_copy(room - std::min(room, buffer.remaining()));
  return received;
}

struct Moved {
  size_t bytes = 0;
  bool ends_batch = false;
};

Result<size_t> size_of(const Result<Moved>& moved) { return moved ? Result<size_t>(moved->bytes) : moved.error(); }

// The next message of a batch may not follow a part of this one.
Result<Moved> try_send_message(Thread& thread, Socket& socket, UserPtr<MessageHeader> place, int flags, int64_t& done) {
  const MessageHeader header = TRY(place.read());
  TRY(check_sizes(header));
  Outgoing message{.flags = flags};
  SocketAddress destination;
  if (header.name && header.name_size > 0) {
    destination = TRY(SocketAddress::read(header.name, std::min<size_t>(header.name_size, sizeof(sockaddr_storage))));
    message.destination = &destination;
  }
  SendControls controls;
  if (header.controls_size > 0 && done == 0) {
    controls = TRY(SendControls::read(thread, socket.kind().family, header.controls, header.controls_size));
    message.controls = &controls;
  }
  UserBuffer buffer = TRY(UserBuffer::from_iovec(header.parts, header.part_count));
  const size_t whole = buffer.remaining();
  const size_t sent = TRY(try_send(thread, socket, buffer, message, done));
  return Moved{sent, sent < whole};
}

Result<Moved> try_receive_message(Thread& thread, Socket& socket, UserPtr<MessageHeader> place, int flags,
                                  int64_t& done) {
  const MessageHeader header = TRY(place.read());
  TRY(check_sizes(header));
  UserBuffer buffer = TRY(UserBuffer::from_iovec(header.parts, header.part_count));
  SocketAddress source;
  ControlWriter controls(thread, header.controls ? header.controls_size : 0, (flags & MSG_CMSG_CLOEXEC) != 0);
  Incoming message{.flags = flags, .source = header.name ? &source : nullptr, .controls = &controls};
  const size_t size = TRY(try_receive(thread, socket, buffer, message, done));

  const auto field = [place](size_t offset) { return place.address + offset; };
  if (header.name) {
    TRY(source.write(header.name, UserPtr<int>{field(offsetof(MessageHeader, name_size))}));
  }
  TRY(machine::copy_to_user(header.controls.address, controls.bytes()));
  TRY(UserPtr<size_t>{field(offsetof(MessageHeader, controls_size))}.write(controls.bytes().size()));
  const int result_flags = message.result_flags | (controls.truncated() ? MSG_CTRUNC : 0) | (flags & MSG_CMSG_CLOEXEC);
  TRY(UserPtr<int>{field(offsetof(MessageHeader, flags))}.write(result_flags));
  return Moved{size, (result_flags & MSG_OOB) != 0};
}

// The error queue and a stream's urgent data are never waited for.
SyscallResult finish(Thread& thread, int fd, Socket& socket, Events direction, int flags, Result<size_t> result) {
  const bool waits = (flags & (MSG_DONTWAIT | MSG_ERRQUEUE | (socket.is_stream() ? MSG_OOB : 0))) == 0;
  return result.is(EAGAIN) ? wait_until_ready(thread, fd, socket, direction, waits) : result;
}

SyscallResult sys_sendto(Thread& thread, int fd, UserBytes data, size_t size, int flags, UserBytes address,
                         uint32_t address_size) {
  Socket& socket = *TRY(find_socket(thread, fd));
  Outgoing message{.flags = flags};
  SocketAddress destination;
  if (address && (address_size > 0 || socket.kind().family != AF_UNIX)) {
    destination = TRY(SocketAddress::read(address, address_size));
    message.destination = &destination;
  }
  UserBuffer buffer(data, size);
  return finish(thread, fd, socket, EPOLLOUT, flags, try_send(thread, socket, buffer, message, thread.call.progress));
}

SyscallResult sys_recvfrom(Thread& thread, int fd, UserBytes data, size_t size, int flags, UserBytes address,
                           UserPtr<int> address_size) {
  Socket& socket = *TRY(find_socket(thread, fd));
  SocketAddress source;
  Incoming message{.flags = flags, .source = address ? &source : nullptr};
  UserBuffer buffer(data, size);
  const Result<size_t> received = try_receive(thread, socket, buffer, message, thread.call.progress);
  if (received && address) {
    TRY(source.write(address, address_size));
  }
  return finish(thread, fd, socket, EPOLLIN, flags, received);
}

SyscallResult sys_sendmsg(Thread& thread, int fd, UserPtr<MessageHeader> header, int flags) {
  Socket& socket = *TRY(find_socket(thread, fd));
  const Result<size_t> sent = size_of(try_send_message(thread, socket, header, flags, thread.call.progress));
  return finish(thread, fd, socket, EPOLLOUT, flags, sent);
}

SyscallResult sys_recvmsg(Thread& thread, int fd, UserPtr<MessageHeader> header, int flags) {
  Socket& socket = *TRY(find_socket(thread, fd));
  const Result<size_t> received = size_of(try_receive_message(thread, socket, header, flags, thread.call.progress));
  return finish(thread, fd, socket, EPOLLIN, flags, received);
}

// In a batch, the call's progress counts whole messages, and its stage holds `done`. Gives what ended it early.
template <class Attempt>
Status try_batch(CallState& call, UserPtr<BatchEntry> entries, uint32_t count, Attempt attempt) {
  while (call.progress < std::min(count, kMaxBatch)) {
    const UserPtr<BatchEntry> entry = entries + call.progress;
    int64_t done = call.stage;
    const Result<Moved> moved = attempt(entry.as<MessageHeader>(), done);
    call.stage = moved ? 0 : done;
    if (!moved) {
      return moved.error();
    }
    TRY(UserPtr<uint32_t>{entry.address + offsetof(BatchEntry, size)}.write(moved->bytes));
    ++call.progress;
    if (moved->ends_batch) {
      break;
    }
  }
  return {};
}

// An error is the result only if no message has come before it.
SyscallResult finish_batch(Thread& thread, int fd, Socket& socket, Events direction, int flags, Status ended) {
  const int64_t messages = thread.call.progress;
  if (ended || (messages > 0 && !ended.is(EAGAIN))) {
    return messages;
  }
  const SyscallResult result = finish(thread, fd, socket, direction, flags, ended.error());
  if (thread.call.stage > 0) {
    thread.call.on_stop = OnStop::kWindUp;
  }
  return result;
}

SyscallResult sys_sendmmsg(Thread& thread, int fd, UserPtr<BatchEntry> entries, uint32_t count, int flags) {
  Socket& socket = *TRY(find_socket(thread, fd));
  const Status ended = try_batch(thread.call, entries, count, [&](UserPtr<MessageHeader> header, int64_t& done) {
    return try_send_message(thread, socket, header, flags, done);
  });
  return finish_batch(thread, fd, socket, EPOLLOUT, flags, ended);
}

// As on Linux, the timeout is looked at only after a message, and ends no wait.
SyscallResult sys_recvmmsg(Thread& thread, int fd, UserPtr<BatchEntry> entries, uint32_t count, int flags,
                           UserPtr<timespec> timeout) {
  Socket& socket = *TRY(find_socket(thread, fd));
  if (!thread.call.retried) {
    const Duration span = timeout ? TRY(read_duration(timeout)) : kForever;
    thread.sleep_target = thread.kernel().monotonic() + std::min(span, kForever);
  }
  // Unlike other receives, it gives a pending error ahead of a stream's bytes.
  if (!thread.call.retried && (flags & MSG_ERRQUEUE) == 0 && (socket.poll() & EPOLLERR) != 0) {
    if (const int error = socket.take_error(); error != 0) {
      return Errno{error};
    }
  }
  const auto flags_now = [&] {
    return thread.call.progress > 0 && (flags & MSG_WAITFORONE) != 0 ? flags | MSG_DONTWAIT : flags;
  };
  const auto time_left = [&] { return std::max(thread.sleep_target - thread.kernel().monotonic(), 0ns); };
  const Status ended =
      try_batch(thread.call, entries, count, [&](UserPtr<MessageHeader> header, int64_t& done) -> Result<Moved> {
        const Moved moved = TRY(try_receive_message(thread, socket, header, flags_now(), done));
        std::ignore = timeout.write_if_set(to_timespec(time_left()));  // The message counts even so.
        return Moved{moved.bytes, moved.ends_batch || time_left() == 0ns};
      });
  if (!ended && !ended.is(EAGAIN) && thread.call.progress > 0) {
    socket.keep_error(ended.error().code);
  }
  return finish_batch(thread, fd, socket, EPOLLIN, flags_now(), ended);
}

}  // namespace

void add_message_syscalls(SyscallTable& table) {
  table.add<sys_sendto>(SYS_sendto);
  table.add<sys_recvfrom>(SYS_recvfrom);
  table.add<sys_sendmsg>(SYS_sendmsg);
  table.add<sys_recvmsg>(SYS_recvmsg);
  table.add<sys_sendmmsg>(SYS_sendmmsg);
  table.add<sys_recvmmsg>(SYS_recvmmsg);
}

}  // namespace simclock::kernel
