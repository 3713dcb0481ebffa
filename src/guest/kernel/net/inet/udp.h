#pragma once

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/net/inet/datagram_socket.h"
#include "guest/kernel/net/inet/group_memberships.h"
#include "guest/kernel/net/inet/port_table.h"

namespace simclock::kernel {

class UdpProtocol {
 public:
  explicit UdpProtocol(Kernel& kernel) : kernel_(kernel) {}

  void receive(const IpPacket& packet);
  // A multicast or broadcast datagram goes to every socket that wants it.
  void deliver_to_group(int interface, const IpHeader& header, const Flow& flow, ByteView payload);
  void report(const IcmpError& error);
  PortTable& ports() { return ports_; }
  // For the kernel itself, which has no socket.
  void send(const Flow& flow, ByteView payload);

 private:
  Kernel& kernel_;
  PortTable ports_;
};

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(Kernel& kernel, uint8_t family);

  Status set_option(int level, int name, ByteView value) override;
  [[nodiscard]] bool has_joined(Ipv4Address group, int interface) const { return groups_.contains({group, interface}); }

 private:
  Status finish_datagram(const Flow& flow, MutableByteView datagram) override;

  GroupMemberships groups_;
};

}  // namespace simclock::kernel
