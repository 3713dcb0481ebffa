#pragma once

#include "guest/kernel/net/inet/datagram_socket.h"
#include "guest/kernel/net/inet/port_table.h"

namespace simclock::kernel {

class UdpProtocol {
 public:
  explicit UdpProtocol(Kernel& kernel) : kernel_(kernel) {}

  void receive(const IpPacket& packet);
  void report(const IcmpError& error);
  PortTable& ports() { return ports_; }

 private:
  void answer_name_query(const Flow& flow, ByteView query);

  Kernel& kernel_;
  PortTable ports_;
};

class UdpSocket final : public DatagramSocket {
 public:
  explicit UdpSocket(Kernel& kernel);

 private:
  Status finish_datagram(const Flow& flow, MutableByteView datagram) override;
};

}  // namespace simclock::kernel
