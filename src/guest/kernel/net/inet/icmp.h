#pragma once

#include <map>

#include <cstdint>

#include "guest/kernel/net/inet/datagram_socket.h"
#include "guest/kernel/net/inet/port_table.h"

namespace simclock::kernel {

enum class Unreachable : uint8_t { kProtocol = 2, kPort = 3 };

class IcmpProtocol {
 public:
  explicit IcmpProtocol(Kernel& kernel) : kernel_(kernel) {}

  void receive(const IpPacket& packet);
  void send_unreachable(const IpPacket& unwanted, Unreachable what);

  // A ping socket's port is its echo identifier. A raw socket's means nothing, but puts it in the table.
  PortTable& ping_sockets() { return ping_sockets_; }
  PortTable& raw_sockets() { return raw_sockets_; }

  // Messages by type, for /proc/net/snmp.
  std::map<uint8_t, uint64_t> received;
  std::map<uint8_t, uint64_t> sent;

 private:
  void copy_to_raw_sockets(const IpPacket& packet);
  void pass_on_error(const IpPacket& packet);
  void reply(const IpHeader& request, const Bytes& message);

  Kernel& kernel_;
  PortTable ping_sockets_;
  PortTable raw_sockets_;
};

// SOCK_DGRAM with IPPROTO_ICMP: sends echo requests and gets their replies.
class PingSocket final : public DatagramSocket {
 public:
  explicit PingSocket(Kernel& kernel);

 private:
  Status finish_datagram(const Flow& flow, MutableByteView datagram) override;
};

// Gets every ICMP packet, IP header and all. Any guest may open one, as if ping had its usual capability.
class RawIcmpSocket final : public DatagramSocket {
 public:
  explicit RawIcmpSocket(Kernel& kernel);

  Status bind(Thread& thread, const SocketAddress& address) override;

 private:
  Status finish_datagram(const Flow&, MutableByteView) override { return {}; }
};

}  // namespace simclock::kernel
