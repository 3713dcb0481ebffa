#include "guest/kernel/net/unix/unix_datagram_socket.h"

#include <algorithm>

namespace simclock::kernel {

void UnixDatagramSocket::set_peer(UnixDatagramSocket& peer) {
  connected_ = true;
  peer_ = peer.weak_from_this();
  peer_name_ = peer.name_;
}

void UnixDatagramSocket::pair_with(const Process& creator, UnixSocket& other) {
  auto& peer = static_cast<UnixDatagramSocket&>(other);
  set_peer(peer);
  peer.set_peer(*this);
  peer_credentials_ = peer.peer_credentials_ = credentials_of(creator);
}

// What the old peer sent goes with it.
void UnixDatagramSocket::disconnect() {
  peer_.reset();
  if (std::exchange(connected_, false)) {
    drop_messages();
  }
}

Status UnixDatagramSocket::connect(Thread& thread, const SocketAddress& address) {
  if (address.has_family(AF_UNSPEC)) {
    disconnect();
  } else {
    bind_if_passing_credentials(thread);
    // A message that is about to be dropped may be all that keeps the new peer open.
    const std::shared_ptr<UnixDatagramSocket> peer = TRY(find_receiver(thread, &address))->shared_from_this();
    if (peer_.lock() != peer) {
      disconnect();
    }
    set_peer(*peer);
  }
  return {};
}

Result<UnixDatagramSocket*> UnixDatagramSocket::find_receiver(Thread& thread, const SocketAddress* address) {
  auto* receiver =
      address != nullptr ? static_cast<UnixDatagramSocket*>(TRY(look_up(thread, *address))) : peer_.lock().get();
  if (receiver == nullptr) {
    const Errno error{connected_ ? ECONNREFUSED : ENOTCONN};
    disconnect();
    return error;
  }
  if (receiver->connected_ && receiver->peer_.lock().get() != this) {
    return Errno{EPERM};
  }
  return receiver;
}

Status UnixDatagramSocket::shutdown(bool receiving, bool sending) {
  receive_shut_ = receive_shut_ || receiving;
  send_shut_ = send_shut_ || sending;
  waiters.notify();
  senders_.notify();
  return {};
}

Result<SocketAddress> UnixDatagramSocket::peer_address() const {
  return connected_ ? Result<SocketAddress>(address_of(peer_name_)) : Errno{ENOTCONN};
}

bool UnixDatagramSocket::finds_room_in(UnixDatagramSocket& receiver) {
  if (receiver.queued_cost_ < buffer_size(option::kSendBuffer)) {
    return true;
  }
  const auto is_free = [](const AwaitedRoom& room) { return !room.relay.is_linked(); };
  if (std::ranges::none_of(awaited_,
                           [&](const AwaitedRoom& room) { return !is_free(room) && room.receiver == &receiver; })) {
    const auto free = std::ranges::find_if(awaited_, is_free);
    AwaitedRoom& room = free != awaited_.end() ? *free : awaited_.emplace_front(*this);
    room.receiver = &receiver;
    room.relay.wait_on(receiver.senders_);
  }
  return false;
}

Result<size_t> UnixDatagramSocket::send(Thread& thread, UserBuffer& buffer, const Outgoing& message) {
  const size_t size = buffer.remaining();
  if ((message.flags & MSG_OOB) != 0) {
    return Errno{EOPNOTSUPP};
  }
  bind_if_passing_credentials(thread);
  if (size > largest_record()) {
    return Errno{EMSGSIZE};
  }
  if (send_shut_) {
    return Errno{EPIPE};
  }
  UnixDatagramSocket& receiver = *TRY(find_receiver(thread, message.destination));
  if (receiver.receive_shut_) {
    return Errno{EPIPE};
  }
  if (!finds_room_in(receiver)) {
    return Errno{EAGAIN};
  }
  receiver.enqueue(TRY(compose(thread, buffer, size, message.controls, receiver)));
  return size;
}

// After a shutdown, only a call that would have waited is told of the end.
Result<size_t> UnixDatagramSocket::receive(UserBuffer& buffer, Incoming& message) {
  if (message.has(MSG_OOB)) {
    return Errno{EOPNOTSUPP};
  }
  return queue_.empty() && (nonblocking() || message.has(MSG_DONTWAIT)) ? Errno{EAGAIN}
                                                                        : receive_record(buffer, message);
}

Events UnixDatagramSocket::poll() {
  const std::shared_ptr<UnixDatagramSocket> peer = peer_.lock();
  return common_events() | events_if(!peer || finds_room_in(*peer), kWritableInAnyBand);
}

}  // namespace simclock::kernel
