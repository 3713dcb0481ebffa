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

// The addresses of an AF_INET or AF_INET6 socket, and binding.
class InetSocket : public Socket {
 public:
  ~InetSocket() override;

  Status bind(Thread& thread, const SocketAddress& address) override;
  [[nodiscard]] SocketAddress local_address() const override;
  Status set_option(int level, int name, ByteView value) override;
  Result<Bytes> get_option(int level, int name) override;

  // The remote host is kAnyAddress unless it is connected.
  [[nodiscard]] const Flow& flow() const { return flow_; }
  // Those whose packets it may send and receive.
  [[nodiscard]] IpVersions versions() const {
    return flow_.local.host == kAnyAddress ? versions_ : version_of(flow_.local.host);
  }
  // An address in the form of this socket's family.
  [[nodiscard]] SocketAddress name(InetAddress address) const { return address.to_socket_address(kind().family); }
  [[nodiscard]] IpLayer& ip() const;
  // The index of the interface that it is bound to, or 0.
  [[nodiscard]] int device() const { return static_cast<int>(options_[option::kDeviceIndex]); }
  // 0 if it does not want such a packet, and otherwise the higher the more closely it asked for it.
  [[nodiscard]] virtual int match(const Flow& packet, int interface) const;

 protected:
  InetSocket(Kernel& kernel, PortTable& ports, SocketKind kind)
      : Socket(kernel, kind), ports_(ports), versions_(kind.family == AF_INET ? IpVersions::k4 : IpVersions::kBoth) {}

  [[nodiscard]] bool has_option_level(int level) const override;
  [[nodiscard]] bool holds_port() const { return holds_port_; }
  // Port 0 picks a free one.
  Status take_port(InetAddress address);
  // Forgets the peer, and whatever part of its own address the program did not choose.
  void dissolve();
  // The ends of a packet for `destination`, where 0.0.0.0 and :: mean this guest. `source` may be kAnyAddress.
  [[nodiscard]] Result<Flow> flow_to(const GivenAddress& destination, Ipv4Address source, int device) const;
  [[nodiscard]] bool is_transparent() const {
    return options_.has(option::kTransparent) || options_.has(option::kTransparent6);
  }
  // A NIC with a queue for each core spreads flows over them.
  [[nodiscard]] int incoming_cpu(const Flow& flow) const;
  // For a socket that a listener has accepted.
  void inherit_from(const InetSocket& listener, OptionStore options);

  Flow flow_;
  PortTable& ports_;

 private:
  void release_port();
  Status set_ipv6_only(bool only);
  Status set_multicast_interface(ByteView value);

  IpVersions versions_;
  bool holds_port_ = false;
  bool chose_host_ = false;
  bool chose_port_ = false;
};

}  // namespace simclock::kernel
