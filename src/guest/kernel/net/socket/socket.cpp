#include "guest/kernel/net/socket/socket.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "guest/kernel/core/clocks.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/signal_owner.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/socket/interface_ioctls.h"

namespace simclock::kernel {

Socket::Socket(Kernel& kernel, SocketKind kind)
    : File(O_RDWR), kernel_(kernel), inode_(kernel.files().next_inode_number()), kind_(kind) {}

bool Socket::can_wait(const Thread& thread, int flags) const {
  return (flags & MSG_DONTWAIT) == 0 && !nonblocking() && !thread.deadline_passed() && !thread.signal_pending() &&
         !thread.call.was_stopped;
}

Result<size_t> Socket::read(Thread& thread, UserBuffer& buffer) {
  Incoming message{.can_wait = can_wait(thread, 0)};
  if (buffer.remaining() == 0) {
    return size_t{0};
  }
  if (least_to_read() > 1 || thread.call.progress > 0) [[unlikely]] {
    return receive_at_least(least_to_read(), buffer, message, thread.call.progress);
  }
  return receive(buffer, message);
}

Result<size_t> Socket::receive_at_least(size_t least, UserBuffer& buffer, Incoming& message, int64_t& done) {
  buffer.skip(done);
  // Bytes that came before an error are returned first, and the error is kept for the next call.
  const auto error_is_next = [this] {
    const Result<size_t> unread = unread_bytes();
    return (poll() & EPOLLERR) != 0 && (!unread || *unread == 0);
  };
  while (done == 0 || (!error_is_next() && !is_at_urgent_mark())) {
    const Result<size_t> received = receive(buffer, message);
    if (!received) {
      return done == 0 || (received.is(EAGAIN) && message.can_wait) ? received : Result<size_t>(done);
    }
    done += static_cast<int64_t>(*received);
    if (*received == 0 || buffer.remaining() == 0 || message.carried_files || std::cmp_greater_equal(done, least)) {
      break;
    }
  }
  return done;
}

Result<size_t> Socket::write(Thread& thread, UserBuffer& buffer) {
  return send(thread, buffer, {.has_begun = thread.call.progress > 0});
}

Result<size_t> Socket::take_spliced(Thread& thread, UserBuffer& buffer, bool more) {
  return send(thread, buffer, {.flags = more ? MSG_MORE : 0, .has_begun = thread.call.progress > 0});
}

Duration Socket::timeout(Events direction) const {
  const int64_t microseconds = options_[direction == EPOLLIN ? option::kReceiveTimeoutUs : option::kSendTimeoutUs];
  return microseconds == 0 ? kForever : std::chrono::microseconds(std::max<int64_t>(microseconds, 0));
}

SyscallResult Socket::ioctl(Thread&, uint32_t request, uint64_t argument) {
  switch (request) {
    case FIONREAD:
      return UserPtr<int>{argument}.write(static_cast<int>(TRY(unread_bytes())));
    case SIOCOUTQ:
      if (is_listening() && kind_.family != AF_UNIX) {
        return Errno{EINVAL};
      }
      return UserPtr<int>{argument}.write(static_cast<int>(unsent_bytes()));
    case SIOCATMARK:
      if (!is_stream()) {
        return Errno{kind_.family == AF_UNIX ? EOPNOTSUPP : ENOTTY};
      }
      return UserPtr<int>{argument}.write(is_at_urgent_mark() ? 1 : 0);
    default:
      return interface_ioctl(kernel_.network().ip().address(), request, argument);
  }
}

int Socket::signal_reason(Events happened) {
  const bool changed_state = happened == kAnyEvent;
  const Events ready = changed_state ? poll() : happened;
  if ((ready & (EPOLLERR | EPOLLHUP)) != 0) {
    return (ready & EPOLLERR) != 0 && kind_.family != AF_UNIX ? POLL_ERR : POLL_HUP;
  }
  if ((ready & (changed_state ? EPOLLRDHUP : EPOLLIN)) != 0) {
    return POLL_IN;
  }
  return (ready & EPOLLOUT) != 0 && std::exchange(signal_owner->wants_room, false) ? POLL_OUT : 0;
}

uint32_t Socket::buffer_size(const Option& which) const {
  return options_.has(which) ? options_[which] : kDefaultBufferBytes;
}

Result<size_t> Socket::copy_message(ByteView contents, UserBuffer& buffer, Incoming& message) {
  const size_t count = std::min(contents.size(), buffer.remaining());
  TRY(buffer.copy_out(contents.first(count)));
  if (count < contents.size()) {
    message.result_flags |= MSG_TRUNC;
  }
  return message.has(MSG_TRUNC) ? contents.size() : count;
}

void Socket::add_timestamp(Duration realtime, ControlWriter& controls) const {
  if (options_.has(option::kTimestampNs)) {
    controls.add(SOL_SOCKET, SCM_TIMESTAMPNS, bytes_of(to_timespec(realtime)));
  } else if (options_.has(option::kTimestamp)) {
    controls.add(SOL_SOCKET, SCM_TIMESTAMP, bytes_of(to_timeval(realtime)));
  }
}

// Some shells make their pipes of Unix sockets, but a connection that breaks is no script's doing.
void Socket::raise_sigpipe(Thread& writer) const {
  writer.process().own_signals |= kind_.family == AF_UNIX ? 0 : signal_bit(SIGPIPE);
  writer.raise(SIGPIPE);
}

}  // namespace simclock::kernel
