#pragma once

#include <list>
#include <optional>

#include "guest/kernel/net/inet/icmp_error.h"
#include "guest/kernel/net/inet/inet_socket.h"
#include "guest/kernel/net/inet/unsent_datagrams.h"

namespace simclock::kernel {

// What UDP, ping and raw sockets share: all but their headers.
class DatagramSocket : public InetSocket {
 public:
  // Drops it if the buffer is full.
  void deliver(const IpHeader& header, uint16_t source_port, ByteView payload, ByteView ip_options = {});
  // `payload` is as much of what the program sent as came back.
  void report(const IcmpError& error, uint16_t destination_port, ByteView payload);

  [[nodiscard]] size_t buffered_cost() const { return buffered_cost_; }
  [[nodiscard]] size_t unsent_cost() const;
  [[nodiscard]] uint32_t drops() const { return drops_; }

  Status connect(Thread& thread, const SocketAddress& address) override;
  Status shutdown(bool receiving, bool sending) override;
  [[nodiscard]] Result<SocketAddress> peer_address() const override;
  Result<size_t> send(Thread& thread, UserBuffer& buffer, const Outgoing& message) override;
  Result<size_t> receive(UserBuffer& buffer, Incoming& message) override;
  Status set_option(int level, int name, ByteView value) override;
  Events poll() override;
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;

 protected:
  DatagramSocket(Kernel& kernel, PortTable& ports, SocketKind kind, size_t header_bytes)
      : InetSocket(kernel, ports, kind), header_bytes_(header_bytes) {}

  // `datagram` is room for the protocol's header, and then what the program sent.
  virtual Status finish_datagram(const Flow& flow, MutableByteView datagram) = 0;

 private:
  struct Received {
    IpHeader header;
    InetAddress peer;
    Duration realtime;
    uint32_t drops_before = 0;
    Bytes payload;
    std::optional<IcmpProblem> problem;
    Bytes ip_options;
    uint32_t exceeded_mtu = 0;  // For an error that the socket itself found.
  };

  // A datagram that is being put together, perhaps over several calls.
  struct Draft {
    Flow flow;
    IpHeader header;
    int device = 0;
    bool dont_fragment6 = false;
    size_t segment_size = 0;  // UDP_SEGMENT: it goes as datagrams with this much payload.
    Bytes bytes;
    bool apart = false;  // Other sockets have filled the uplink's queue.
  };

  [[nodiscard]] Result<size_t> unread_bytes() const override;
  int take_error() override { return std::exchange(error_, 0); }
  void keep_error(int code) override { error_ = code; }
  [[nodiscard]] bool has_option_level(int level) const override;

  bool enqueue(std::list<Received>& queue, Received received);
  void add_controls(const Received& received, ControlWriter& controls) const;
  [[nodiscard]] Result<GivenAddress> destination_in(const SocketAddress& address) const;
  [[nodiscard]] Result<Flow> allowed_flow_to(const GivenAddress& destination, Ipv4Address source, int device) const;
  [[nodiscard]] IpHeader header_for(const Flow& flow, const SendControls& controls) const;
  [[nodiscard]] Result<Draft> begin_draft(const Outgoing& message) const;
  // If there is none, the waiters are told when there is.
  bool finds_room(Ipv4Address destination, size_t size);
  [[nodiscard]] bool wants_errors(Ipv4Address destination) const;
  // Fails if it needs fragments and may not have them.
  Status check_size(const Draft& draft);
  [[nodiscard]] size_t mtu_for(Ipv4Address destination) const;
  Status transmit(Draft draft);
  Status transmit_segments(const Draft& draft);
  void send_to_group(const Draft& draft);

  size_t header_bytes_;
  std::list<Received> datagrams_;
  std::list<Received> errors_;
  size_t buffered_cost_ = 0;
  uint32_t drops_ = 0;
  int error_ = 0;
  std::optional<Duration> last_read_arrival_;  // For SIOCGSTAMP.
  bool receive_shut_ = false;
  bool send_shut_ = false;
  std::optional<Draft> corked_;
  UnsentDatagrams unsent_;
  RoomRelay room_{*this};
};

}  // namespace simclock::kernel
