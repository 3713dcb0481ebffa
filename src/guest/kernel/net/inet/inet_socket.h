#pragma once

#include "guest/kernel/net/inet/inet_address.h"
#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

class IpLayer;
class PortTable;

// Whether sockets bound to these two could both want one packet.
constexpr bool overlap(Ipv4Address first, Ipv4Address second) {
  return first == second || first == kAnyAddress || second == kAnyAddress;
}

// The addresses of an AF_INET socket, and binding.
class InetSocket : public Socket {
 public:
  ~InetSocket() override;

  Status bind(Thread& thread, const SocketAddress& address) override;
  [[nodiscard]] SocketAddress local_address() const final { return flow_.local.to_socket_address(); }
  Status set_option(int level, int name, ByteView value) override;
  Result<Bytes> get_option(int level, int name) override;

  // The remote host is kAnyAddress unless it is connected.
  [[nodiscard]] const Flow& flow() const { return flow_; }
  // 0 if it does not want such a packet, and otherwise the higher the more closely it asked for it.
  [[nodiscard]] virtual int match(const Flow& packet) const;

 protected:
  InetSocket(Kernel& kernel, PortTable& ports, uint8_t type, uint8_t protocol)
      : Socket(kernel, {AF_INET, type, protocol}), ports_(ports) {}

  [[nodiscard]] IpLayer& ip() const;
  [[nodiscard]] bool holds_port() const { return holds_port_; }
  // Port 0 picks a free one.
  Status take_port(InetAddress address);
  // Forgets the peer, and whatever part of its own address the program did not choose.
  void dissolve();
  // Where a packet for `destination` really goes: 0.0.0.0 means this guest.
  [[nodiscard]] InetAddress resolve(InetAddress destination) const;

  Flow flow_;
  PortTable& ports_;

 private:
  void release_port();

  bool holds_port_ = false;
  bool chose_host_ = false;
  bool chose_port_ = false;
};

}  // namespace simclock::kernel
