#pragma once

#include <list>
#include <memory>

#include "guest/kernel/net/unix/unix_socket.h"

namespace simclock::kernel {

// SOCK_STREAM and SOCK_SEQPACKET.
class UnixStreamSocket final : public UnixSocket {
 public:
  UnixStreamSocket(Kernel& kernel, uint8_t type) : UnixSocket(kernel, type) {}
  ~UnixStreamSocket() override;

  void pair_with(const Process& creator, UnixSocket& other) override;
  Status connect(Thread& thread, const SocketAddress& address) override;
  Status listen(Thread& thread, uint32_t backlog) override;
  Result<std::shared_ptr<Socket>> accept(SocketAddress& peer) override;
  Status shutdown(bool receiving, bool sending) override;
  [[nodiscard]] Result<SocketAddress> peer_address() const override;
  Result<size_t> send(Thread& thread, UserBuffer& buffer, const Outgoing& message) override;
  Result<size_t> receive(UserBuffer& buffer, Incoming& message) override;
  Events poll() override;
  void visit_held_sockets(const HeldSocketVisitor& visit) const override;
  [[nodiscard]] bool is_listening() const override { return listener_ != nullptr; }

 private:
  struct Listener {
    uint32_t backlog = 0;
    std::list<std::shared_ptr<UnixStreamSocket>> queue;
    WaitQueue connectors;
  };

  void on_room() override;
  [[nodiscard]] size_t unsent_bytes() const override { return peer_ != nullptr ? peer_->queued_cost_ : 0; }

  void join(UnixStreamSocket& other);
  void shut(bool receiving, bool sending);
  [[nodiscard]] bool has_room() const { return unsent_bytes() < buffer_size(option::kSendBuffer); }
  // Linux asks for much more room here than a write needs.
  [[nodiscard]] bool polls_writable() const { return 4 * unsent_bytes() <= buffer_size(option::kSendBuffer); }
  Result<size_t> send_stream(Thread& thread, UserBuffer& buffer, const SendControls* controls);
  Result<size_t> receive_stream(UserBuffer& buffer, Incoming& incoming);
  void consume(size_t count);

  bool connected_ = false;
  UnixStreamSocket* peer_ = nullptr;  // Null once it has been closed.
  std::string closed_peer_name_;
  std::unique_ptr<Listener> listener_;
  RoomRelay room_{*this};
};

}  // namespace simclock::kernel
