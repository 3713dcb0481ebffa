#include "guest/kernel/net/tcp/tcp_socket.h"
#include "guest/kernel/core/process_table.h"

#include "base/prefetch.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"

namespace simclock::kernel {
namespace {

struct BufferSink final : tcp::Sink {
  BufferSink(TcpEndpoint& from, UserBuffer& to, bool discard)
      : buffer(to), lent(from.borrowed()), place(from.connection().bytes_read()), discards(discard) {}
  Status copy_out(ByteView from) override {
    if (discards) {
      buffer.skip(from.size());
      return {};
    }
    if (lent == nullptr) [[likely]] {
      return buffer.copy_out(from);
    }
    Bytes room;
    return buffer.copy_out(lent->current(std::exchange(place, place + from.size()), from, room));
  }
  UserBuffer& buffer;
  const LentBytes* lent;
  uint64_t place;
  bool discards;
};

}  // namespace

TcpSocket::TcpSocket(Kernel& kernel, uint8_t family)
    : InetSocket(kernel, kernel.network().tcp(), {family, SOCK_STREAM, IPPROTO_TCP}) {}

TcpSocket::~TcpSocket() {
  stop_listening();
  detach(options_[option::kLingerSeconds] == 0);
}

TcpProtocol& TcpSocket::protocol() const { return static_cast<TcpProtocol&>(ports_); }

void TcpSocket::attach(EndpointPtr endpoint) {
  endpoint_ = std::move(endpoint);
  endpoint_->socket = this;
  flow_ = endpoint_->flow();
}

void TcpSocket::detach(bool reset) {
  if (const EndpointPtr endpoint = std::move(endpoint_)) {
    endpoint->socket = nullptr;
    if (reset) {
      endpoint->connection().abort(protocol().now());
    } else {
      endpoint->connection().close(protocol().now());
    }
    endpoint->settle();
  }
}

void TcpSocket::keep_error(int code) {
  if (endpoint_) {
    connection().keep_error(code);
  } else {
    error_ = code;
  }
}

void TcpSocket::stop_listening() {
  if (const std::unique_ptr<Listener> listener = std::move(listener_)) {
    for (const auto& [endpoint, options] : listener->queue) {
      endpoint->connection().abort(protocol().now());
      endpoint->settle();
    }
  }
}

void TcpSocket::disconnect() {
  if (endpoint_) {
    error_ = connection().take_error();
  }
  last_port_ = flow_.local.port;
  receive_shut_ = false;
  if (endpoint_ && !is_over(connection().state()) && connection().state() != tcp::State::kClosing &&
      connection().state() != tcp::State::kLastAck) {
    error_ = ECONNRESET;
  }
  stop_listening();
  detach(true);
  dissolve();
  connecting_ = false;
  waiters.notify();
}

// A connection that has ended has given its port back. Its bytes can still be read.
Status TcpSocket::bind(Thread& thread, const SocketAddress& address) {
  if (endpoint_ && is_over(connection().state()) && flow_.remote.host != kAnyAddress) {
    last_port_ = flow_.local.port;
    connection().unread_bytes() == 0 ? disconnect() : dissolve();
  }
  return InetSocket::bind(thread, address);
}

SocketAddress TcpSocket::local_address() const {
  return flow_.local.port == 0 && last_port_ != 0 ? name({flow_.local.host, last_port_}) : InetSocket::local_address();
}

Status TcpSocket::connect(Thread& thread, const SocketAddress& address) {
  if (thread.call.retried && !endpoint_) {
    return error_or(ECONNABORTED);  // Another thread has broken it off.
  }
  TRY(address.as<sa_family_t>());
  if (address.has_family(AF_UNSPEC)) {
    disconnect();
    return {};
  }
  if (connecting_) {
    return connect_outcome();
  }
  if (endpoint_ || listener_) {
    return Errno{EISCONN};
  }
  const Flow flow = TRY(flow_to(TRY(GivenAddress::from(address, kind().family)), flow_.local.host, device()));
  TRY(ip().check_reachable(flow.remote.host));
  attach(TRY(protocol().connect(flow, options_)));
  connecting_ = true;
  receive_shut_ = false;
  error_ = 0;
  return Errno{EINPROGRESS};
}

Status TcpSocket::connect_outcome() {
  if (is_opening(connection().state())) {
    return Errno{EALREADY};
  }
  if (connection().state() != tcp::State::kClosed) {
    connecting_ = false;
    return {};
  }
  const int error = take_error();
  disconnect();
  return Errno{error != 0 ? error : ECONNABORTED};
}

Status TcpSocket::listen(Thread& /*thread*/, uint32_t backlog) {
  if (endpoint_) {
    return Errno{EINVAL};
  }
  if (!holds_port()) {
    TRY(take_port(flow_.local));
  }
  if (!listener_) {
    if (protocol().conflicts(*this, flow_.local)) {
      return Errno{EADDRINUSE};
    }
    listener_ = std::make_unique<Listener>();
    if (overlap(flow_.local.host, ip().address()) && overlap(versions(), IpVersions::k4)) {
      kernel_.processes().init->on_listening(flow_.local.port);
    }
  }
  listener_->syn_queue->backlog = backlog;
  error_ = 0;
  return {};
}

void TcpSocket::queue(EndpointPtr endpoint) {
  listener_->queue.push_back({std::move(endpoint), options_});
  waiters.notify(kReadable);
}

Result<std::shared_ptr<Socket>> TcpSocket::accept(SocketAddress& peer) {
  if (!listener_) {
    return Errno{EINVAL};
  }
  if (listener_->queue.empty()) {
    return Errno{EAGAIN};
  }
  auto accepted = std::make_shared<TcpSocket>(kernel_, kind().family);
  accepted->inherit_from(*this, std::move(listener_->queue.front().options));
  accepted->attach(std::move(listener_->queue.front().endpoint));
  listener_->queue.pop_front();
  peer = name(accepted->flow_.remote);
  return accepted;
}

Status TcpSocket::shutdown(bool receiving, bool sending) {
  if (listener_ || (endpoint_ && connection().state() == tcp::State::kSynSent)) {
    if (receiving || !listener_) {
      disconnect();
    }
    return {};
  }
  if (!endpoint_) {
    receive_shut_ |= receiving;
    waiters.notify();
    return Errno{ENOTCONN};
  }
  const bool was_over = is_over(connection().state());
  if (receiving) {
    connection().shutdown_receive();
  }
  if (sending) {
    connection().shutdown_send(protocol().now());
  }
  endpoint_->settle();
  waiters.notify();
  return was_over ? Errno{ENOTCONN} : Status{};
}

Result<SocketAddress> TcpSocket::peer_address() const {
  if (!endpoint_ || connection().state() == tcp::State::kSynSent || is_over(connection().state())) {
    return Errno{ENOTCONN};
  }
  return name(flow_.remote);
}

Errno TcpSocket::refuse_urgent_data() {
  kernel_.warn(
      "a program's send of TCP urgent data (MSG_OOB) failed, where Linux's would not; if it matters, use kind: vm");
  return {EOPNOTSUPP};
}

Errno TcpSocket::refuse_fast_open() {
  kernel_.warn(
      "TCP Fast Open is off, as with net.ipv4.tcp_fastopen=0; programs then connect as usual, which costs one round "
      "trip");
  return {EOPNOTSUPP};
}

Result<size_t> TcpSocket::send(Thread& thread, UserBuffer& buffer, const Outgoing& message) {
  if ((message.flags & (MSG_OOB | MSG_FASTOPEN)) != 0) [[unlikely]] {
    return (message.flags & MSG_OOB) != 0 ? refuse_urgent_data() : refuse_fast_open();
  }
  if (!endpoint_) {
    return error_or(EPIPE);
  }
  // A sender waits until there is much room. When a timeout or a signal ends that, it does not take what little there
  // is.
  if (thread.call.retried && (thread.deadline_passed() || thread.signal_pending()) &&
      (poll() & (EPOLLOUT | kAlwaysPolled)) == 0) {
    return Errno{EAGAIN};
  }
  if (message.has_begun && (poll() & EPOLLERR) != 0) {
    return Errno{EPIPE};  // The error stays for the next call.
  }
  prefetch(*endpoint_);
  const bool more = (message.flags & MSG_MORE) != 0;
  const size_t size = std::min<uint64_t>(buffer.remaining(), endpoint_->memory_to_send());
  const bool lacks_memory = size < buffer.remaining();
  if (lacks_memory) [[unlikely]] {
    endpoint_->await_memory();
  }
  const Result<size_t> sent = endpoint_->send(buffer, size, more);
  // The rest of a short segment cannot be written until that has been acknowledged.
  if (sent && endpoint_->memory_to_send() == 0) [[unlikely]] {
    connection().push(protocol().now());
  }
  endpoint_->settle();
  return lacks_memory && sent && *sent == 0 ? Errno{EAGAIN} : sent;
}

Result<size_t> TcpSocket::receive(UserBuffer& buffer, Incoming& message) {
  if (message.has(MSG_ERRQUEUE)) {
    return Errno{EAGAIN};
  }
  if (!endpoint_ && !listener_ && receive_shut_ && error_ == 0 && !message.has(MSG_OOB)) {
    return size_t{0};
  }
  if (!endpoint_) {
    return message.has(MSG_OOB) && !listener_ ? Errno{EINVAL} : error_or(ENOTCONN);
  }
  if (message.has(MSG_OOB)) [[unlikely]] {
    return receive_urgent(buffer, message);
  }
  if (awaits_low_water(buffer, message)) [[unlikely]] {
    return Errno{EAGAIN};
  }
  BufferSink sink(*endpoint_, buffer, message.has(MSG_TRUNC));
  const uint64_t begin = connection().bytes_read();
  const Result<size_t> received =
      endpoint_->urgent.is_ahead(connection()) ? receive_before_mark(sink, buffer.remaining(), message)
      : message.has(MSG_PEEK)                  ? connection().peek(sink, buffer.remaining())
                                               : connection().receive(protocol().now(), sink, buffer.remaining());
  endpoint_->settle();
  if (received && message.controls != nullptr) {
    add_controls(*received, begin + *received, *message.controls);
  }
  return received;
}

Result<size_t> TcpSocket::receive_urgent(UserBuffer& buffer, Incoming& message) {
  BufferSink sink(*endpoint_, buffer, message.has(MSG_TRUNC));
  const size_t count =
      TRY(endpoint_->urgent.read_urgent(connection(), sink, buffer.remaining(), message.has(MSG_PEEK)));
  if (endpoint_->urgent.has_come(connection())) {
    message.result_flags |= count == 0 ? MSG_OOB | MSG_TRUNC : MSG_OOB;
  }
  return count;
}

Result<size_t> TcpSocket::receive_before_mark(tcp::Sink& sink, size_t size, Incoming& message) {
  // SIGURG's handler must find the byte before a read has passed over it.
  if (is_at_urgent_mark() && kernel_.scheduler().current().signal_pending()) {
    return Errno{EAGAIN};
  }
  message.meets_urgent_mark = endpoint_->urgent.has_come(connection()) && !is_at_urgent_mark();
  return endpoint_->urgent.read(protocol().now(), connection(), sink, size, message.has(MSG_PEEK));
}

// SO_RCVLOWAT holds back a read that can wait.
bool TcpSocket::awaits_low_water(const UserBuffer& buffer, const Incoming& message) {
  const size_t wanted = std::min<size_t>(connection().options().receive_low_water, buffer.remaining());
  return wanted > 1 && message.can_wait && connection().unread_bytes() < wanted &&
         (poll() & (EPOLLIN | kAlwaysPolled)) == 0;
}

void TcpSocket::add_controls(size_t count, uint64_t end, ControlWriter& controls) {
  if (const std::optional<Duration> arrival = count > 0 ? endpoint_->arrival_of(end - 1) : std::nullopt) {
    add_timestamp(*arrival, controls);
  }
  // For TCP_INQ the end of the stream counts as a byte, so that the program reads on and finds it.
  if (options_.has(option::kReportUnread)) {
    const int ended = (connection().poll() & EPOLLRDHUP) != 0 ? 1 : 0;
    controls.add(SOL_TCP, TCP_CM_INQ, bytes_of(std::max(static_cast<int>(connection().unread_bytes()), int{ended})));
  }
}

// SO_LINGER: the FIN goes now, and the rest of closing when the wait is over.
Duration TcpSocket::linger() {
  const std::chrono::seconds patience{options_[option::kLingerSeconds]};
  if (patience <= 0s || !endpoint_ || is_opening(connection().state()) || connection().unread_bytes() > 0) {
    return {};
  }
  waiters.notify(kFileGone);
  connection().shutdown_send(protocol().now());
  endpoint_->settle();
  return connection().is_flushing() ? patience : 0s;
}

Events TcpSocket::poll() {
  if (endpoint_) {
    const Events ready = endpoint_->urgent.poll(connection(), connection().poll());
    if ((ready & EPOLLOUT) != 0 && endpoint_->memory_to_send() == 0) [[unlikely]] {
      endpoint_->await_memory();
      return ready & ~kWritable;
    }
    return ready;
  }
  return listener_ ? events_if(!listener_->queue.empty(), kReadable)
                   : kWritable | EPOLLHUP | events_if(error_ != 0, EPOLLERR) |
                         events_if(receive_shut_, kReadable | EPOLLRDHUP);
}

}  // namespace simclock::kernel
