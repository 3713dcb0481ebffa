#pragma once

#include <deque>
#include <memory>

#include "guest/kernel/net/inet/inet_socket.h"
#include "guest/kernel/net/tcp/tcp_endpoint.h"

namespace simclock::kernel {

// New, listening, or with a connection.
class TcpSocket final : public InetSocket {
 public:
  TcpSocket(Kernel& kernel, uint8_t family);
  ~TcpSocket() override;

  Status connect(Thread& thread, const SocketAddress& address) override;
  Status listen(Thread& thread, uint32_t backlog) override;
  Result<std::shared_ptr<Socket>> accept(SocketAddress& peer) override;
  Status bind(Thread& thread, const SocketAddress& address) override;
  [[nodiscard]] SocketAddress local_address() const override;
  Status shutdown(bool receiving, bool sending) override;
  [[nodiscard]] Result<SocketAddress> peer_address() const override;
  Result<size_t> send(Thread& thread, UserBuffer& buffer, const Outgoing& message) override;
  Result<size_t> receive(UserBuffer& buffer, Incoming& message) override;
  Status set_option(int level, int name, ByteView value) override;
  Result<Bytes> get_option(int level, int name) override;
  Events poll() override;
  Duration linger() override;
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;

  [[nodiscard]] bool is_listening() const override { return listener_ != nullptr; }
  [[nodiscard]] int match(const Flow& packet, int interface) const override {
    return listener_ ? InetSocket::match(packet, interface) : 0;
  }
  // For a listener. Like Linux's, the queue holds one more than the backlog.
  [[nodiscard]] bool can_queue() const { return queued() <= backlog(); }
  [[nodiscard]] uint32_t queued() const { return listener_->queue.size(); }
  [[nodiscard]] uint32_t backlog() const { return listener_->syn_queue->backlog; }
  [[nodiscard]] const std::shared_ptr<SynQueue>& syn_queue() const { return listener_->syn_queue; }
  void queue(EndpointPtr endpoint);

 private:
  struct Unaccepted {
    EndpointPtr endpoint;
    OptionStore options;  // The listener's, when the connection was made.
  };
  struct Listener {
    std::shared_ptr<SynQueue> syn_queue = std::make_shared<SynQueue>();
    std::deque<Unaccepted> queue;
  };

  [[nodiscard]] Result<size_t> unread_bytes() const override;
  [[nodiscard]] size_t unsent_bytes() const override;
  [[nodiscard]] bool is_at_urgent_mark() const override { return endpoint_ && endpoint_->urgent.is_next(connection()); }
  int take_error() override { return endpoint_ ? connection().take_error() : std::exchange(error_, 0); }
  void keep_error(int code) override;
  [[nodiscard]] uint32_t buffer_size(const Option& which) const override;
  [[nodiscard]] bool has_option_level(int level) const override {
    return level == SOL_TCP || InetSocket::has_option_level(level);
  }

  [[nodiscard]] TcpProtocol& protocol() const;
  [[nodiscard]] tcp::Connection& connection() const { return endpoint_->connection(); }
  void attach(EndpointPtr endpoint);
  // Lets go of the connection, with a reset or in good order.
  void detach(bool reset);
  void stop_listening();
  // Makes it a new socket again.
  void disconnect();
  Status connect_outcome();
  // For a call that finds no connection.
  Errno error_or(int code) { return {error_ != 0 ? take_error() : code}; }
  Errno refuse_urgent_data();
  Errno refuse_fast_open();
  Result<size_t> receive_urgent(UserBuffer& buffer, Incoming& message);
  Result<size_t> receive_before_mark(tcp::Sink& sink, size_t size, Incoming& message);
  // For a read of `count` bytes that ended at this place in the stream.
  void add_controls(size_t count, uint64_t end, ControlWriter& controls);
  [[nodiscard]] bool awaits_low_water(const UserBuffer& buffer, const Incoming& message);
  [[nodiscard]] Bytes info() const;

  bool connecting_ = false;    // No connect() has reported the outcome yet.
  uint8_t error_ = 0;          // Left by a connection that the program itself broke off.
  bool receive_shut_ = false;  // While it had no connection.
  uint16_t last_port_ = 0;     // getsockname goes on showing a port that was given up.
  EndpointPtr endpoint_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace simclock::kernel
