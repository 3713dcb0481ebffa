#pragma once

#include <map>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/net/inet/datagram_socket.h"
#include "guest/kernel/net/inet/group_memberships.h"
#include "guest/kernel/net/inet/name_server.h"
#include "guest/kernel/net/inet/port_table.h"

namespace simclock::kernel {

class UdpProtocol {
 public:
  explicit UdpProtocol(Kernel& kernel);

  void receive(const IpPacket& packet);
  // A multicast or broadcast datagram goes to every socket that wants it.
  void deliver_to_group(int interface, const IpHeader& header, const Flow& flow, ByteView payload);
  void report(const IcmpError& error);
  PortTable& ports() { return ports_; }
  NameServer& name_server() { return name_server_; }

 private:
  // The name server's, until they are due.
  struct SlowAnswers final : Timer {
    explicit SlowAnswers(Kernel& owner) : Timer(owner.timers(), TimeBase::kTrue), kernel(owner) {}
    void on_expiry() override;

    Kernel& kernel;
    std::multimap<Instant, std::pair<Flow, Bytes>> due;
  };

  void answer_name_query(const Flow& flow, ByteView query);

  Kernel& kernel_;
  PortTable ports_;
  NameServer name_server_;
  SlowAnswers slow_answers_;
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
