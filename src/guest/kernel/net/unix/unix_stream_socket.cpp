#include "guest/kernel/net/unix/unix_stream_socket.h"

#include <algorithm>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMaxPieceBytes = 36544;  // The most that Linux puts in one buffer.

}  // namespace

UnixStreamSocket::~UnixStreamSocket() {
  if (listener_) {
    listener_->connectors.notify();
  }
  if (peer_ != nullptr) {
    if (!queue_.empty() || unaccepted_) {
      peer_->error_ = ECONNRESET;
    }
    peer_->peer_ = nullptr;
    peer_->closed_peer_name_ = name_;
    peer_->shut(true, true);
  }
}

void UnixStreamSocket::join(UnixStreamSocket& other) {
  connected_ = other.connected_ = true;
  peer_ = &other;
  other.peer_ = this;
}

void UnixStreamSocket::pair_with(const Process& creator, UnixSocket& other) {
  join(static_cast<UnixStreamSocket&>(other));
  peer_credentials_ = peer_->peer_credentials_ = credentials_of(creator);
}

Status UnixStreamSocket::listen(Thread& thread, uint32_t backlog) {
  if (name_.empty() || connected_) {
    return Errno{EINVAL};
  }
  if (!listener_) {
    listener_ = std::make_unique<Listener>();
  }
  listener_->backlog = backlog;
  listener_->connectors.notify();
  peer_credentials_ = credentials_of(thread.process());
  return {};
}

Status UnixStreamSocket::connect(Thread& thread, const SocketAddress& address) {
  bind_if_passing_credentials(thread);
  auto& server = static_cast<UnixStreamSocket&>(*TRY(look_up(thread, address)));
  if (!server.listener_ || server.receive_shut_) {
    return Errno{ECONNREFUSED};
  }
  if (connected_ || listener_) {
    return Errno{connected_ ? EISCONN : EINVAL};
  }
  if (server.listener_->queue.size() > server.listener_->backlog) {
    room_.wait_on(server.listener_->connectors);
    return Errno{EAGAIN};
  }
  auto accepted = std::make_shared<UnixStreamSocket>(kernel_, kind().type);
  accepted->name_ = server.name_;
  accepted->unaccepted_ = true;
  accepted->options_.put(option::kPassCredentials, server.options_[option::kPassCredentials]);
  accepted->peer_credentials_ = credentials_of(thread.process());
  peer_credentials_ = server.peer_credentials_;
  join(*accepted);
  server.listener_->queue.push_back(std::move(accepted));
  server.waiters.notify(kReadable);
  return {};
}

Result<std::shared_ptr<Socket>> UnixStreamSocket::accept(SocketAddress& peer) {
  if (!listener_) {
    return Errno{EINVAL};
  }
  if (listener_->queue.empty()) {
    return Errno{receive_shut_ && !nonblocking() ? EINVAL : EAGAIN};
  }
  std::shared_ptr<UnixStreamSocket> accepted = std::move(listener_->queue.front());
  listener_->queue.pop_front();
  listener_->connectors.notify();
  accepted->unaccepted_ = false;
  peer = TRY(accepted->peer_address());
  return accepted;
}

void UnixStreamSocket::shut(bool receiving, bool sending) {
  receive_shut_ = receive_shut_ || receiving;
  send_shut_ = send_shut_ || sending;
  waiters.notify();
}

Status UnixStreamSocket::shutdown(bool receiving, bool sending) {
  shut(receiving, sending);
  if (peer_ != nullptr) {
    peer_->shut(/*receiving=*/sending, /*sending=*/receiving);
  }
  return {};
}

Result<SocketAddress> UnixStreamSocket::peer_address() const {
  if (!connected_) {
    return Errno{ENOTCONN};
  }
  return address_of(peer_ != nullptr ? peer_->name_ : closed_peer_name_);
}

Result<size_t> UnixStreamSocket::send(Thread& thread, UserBuffer& buffer, const Outgoing& message) {
  if ((message.flags & MSG_OOB) != 0) {
    return Errno{EOPNOTSUPP};
  }
  if (is_stream() && message.destination != nullptr && message.destination->size() > 0) {
    return Errno{connected_ ? EISCONN : EOPNOTSUPP};
  }
  if (!is_stream() && error_ != 0) {
    return Errno{take_error()};
  }
  if (!connected_ || send_shut_) {
    return Errno{connected_ ? EPIPE : ENOTCONN};
  }
  if (is_stream()) {
    return send_stream(thread, buffer, message.controls);
  }
  const size_t size = buffer.remaining();
  if (size > largest_record()) {
    return Errno{EMSGSIZE};
  }
  if (!has_room()) {
    return Errno{EAGAIN};
  }
  peer_->enqueue(TRY(compose(thread, buffer, size, message.controls, *peer_)));
  return size;
}

Result<size_t> UnixStreamSocket::send_stream(Thread& thread, UserBuffer& buffer, const SendControls* controls) {
  const size_t largest = std::min<size_t>(kMaxPieceBytes, buffer_size(option::kSendBuffer) / 2);
  size_t sent = 0;
  while (buffer.remaining() > 0) {
    const size_t size = std::min(buffer.remaining(), largest);
    Result<Message> piece =
        has_room() ? compose(thread, buffer, size, sent == 0 ? controls : nullptr, *peer_) : Errno{EAGAIN};
    if (!piece) {
      return sent > 0 ? Result<size_t>(sent) : piece.error();
    }
    buffer.pass_on_loans(size, piece->lent, 0);
    peer_->enqueue(std::move(*piece));
    sent += size;
  }
  return sent;
}

Result<size_t> UnixStreamSocket::receive(UserBuffer& buffer, Incoming& message) {
  if (!connected_ || message.has(MSG_OOB)) {
    return Errno{is_stream() ? EINVAL : connected_ ? EOPNOTSUPP : ENOTCONN};
  }
  const size_t skipped = bytes_to_skip(message);
  const bool has_bytes = !queue_.empty() && (skipped == 0 || skipped < *unread_bytes());
  return is_stream() && has_bytes ? receive_stream(buffer, message) : receive_record(buffer, message);
}

// A read ends with the first piece that carries files, and never mixes senders if it has to name one.
Result<size_t> UnixStreamSocket::receive_stream(UserBuffer& buffer, Incoming& incoming) {
  const bool names_sender = options_.has(option::kPassCredentials);
  size_t skipped = bytes_to_skip(incoming);
  auto last = queue_.begin();
  for (; skipped >= last->unread_size(); ++last) {
    skipped -= last->unread_size();
  }
  const ucred first_sender = last->sender;
  size_t total = 0;
  for (auto piece = last; piece != queue_.end() && buffer.remaining() > 0; ++piece) {
    if (names_sender && !std::ranges::equal(bytes_of(piece->sender), bytes_of(first_sender))) {
      break;
    }
    const ByteView unread = piece->unread().subspan(std::exchange(skipped, 0));
    const ByteView part = unread.first(std::min(unread.size(), buffer.remaining()));
    Bytes room;
    if (!buffer.copy_out(piece->lent.current(piece->bytes.size() - unread.size(), part, room))) {
      if (total == 0) {
        return Errno{EFAULT};
      }
      break;
    }
    total += part.size();
    last = piece;
    if (!piece->files.empty()) {
      break;
    }
  }
  describe_message(*last, incoming);
  move_peek_offset(incoming, total);
  if (!incoming.has(MSG_PEEK)) {
    const FileList delivered = std::move(last->files);
    consume(total);
  }
  return total;
}

void UnixStreamSocket::consume(size_t count) {
  while (count > 0 && count >= queue_.front().unread_size()) {
    count -= queue_.front().unread_size();
    drop_first();
  }
  if (count > 0) {
    queue_.front().consumed += count;
  }
}

void UnixStreamSocket::on_room() {
  if (peer_ != nullptr && peer_->polls_writable()) {
    peer_->waiters.notify(kWritable);
  }
}

void UnixStreamSocket::visit_held_sockets(const HeldSocketVisitor& visit) const {
  UnixSocket::visit_held_sockets(visit);
  if (listener_) {
    for (const std::shared_ptr<UnixStreamSocket>& unaccepted : listener_->queue) {
      visit(*unaccepted, unaccepted.use_count());
    }
  }
}

Events UnixStreamSocket::poll() {
  if (listener_) {
    return common_events() | events_if(!listener_->queue.empty(), kReadable);
  }
  return common_events() | events_if(polls_writable(), kWritableInAnyBand) | events_if(!connected_, EPOLLHUP);
}

}  // namespace simclock::kernel
