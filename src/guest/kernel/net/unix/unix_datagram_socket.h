#pragma once

#include <forward_list>
#include <memory>

#include "guest/kernel/net/unix/unix_socket.h"

namespace simclock::kernel {

class UnixDatagramSocket final : public UnixSocket, public std::enable_shared_from_this<UnixDatagramSocket> {
 public:
  explicit UnixDatagramSocket(Kernel& kernel) : UnixSocket(kernel, SOCK_DGRAM) {}
  ~UnixDatagramSocket() override { senders_.notify(); }

  void pair_with(const Process& creator, UnixSocket& other) override;
  Status connect(Thread& thread, const SocketAddress& address) override;
  Status shutdown(bool receiving, bool sending) override;
  [[nodiscard]] Result<SocketAddress> peer_address() const override;
  Result<size_t> send(Thread& thread, UserBuffer& buffer, const Outgoing& message) override;
  Result<size_t> receive(UserBuffer& buffer, Incoming& message) override;
  Events poll() override;

 private:
  void on_room() override { senders_.notify(); }

  void disconnect();
  void set_peer(UnixDatagramSocket& peer);
  // The socket with that address, or else the peer, if it will take this one's messages.
  Result<UnixDatagramSocket*> find_receiver(Thread& thread, const SocketAddress* address);
  // If there is none, this socket's waiters are told when there may be.
  bool finds_room_in(UnixDatagramSocket& receiver);

  // Threads that share the socket may each wait for another receiver.
  struct AwaitedRoom {
    explicit AwaitedRoom(File& sender) : relay(sender) {}
    RoomRelay relay;
    const UnixDatagramSocket* receiver = nullptr;  // Only compared, and only while the relay waits.
  };

  bool connected_ = false;
  std::weak_ptr<UnixDatagramSocket> peer_;
  std::string peer_name_;
  WaitQueue senders_;
  std::forward_list<AwaitedRoom> awaited_;
};

}  // namespace simclock::kernel
