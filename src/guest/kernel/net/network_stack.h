#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "base/footprint.h"
#include "guest/kernel/net/ip/inbox.h"

namespace simclock::kernel {

class IcmpProtocol;
class IpLayer;
class Kernel;
class NameService;
class Reassembler;
class TcpProtocol;
class UdpProtocol;
class UnixNames;
class PassedFiles;
struct IpPacket;

// A guest's interfaces, IPv4, and the protocols and sockets above it.
class NetworkStack {
 public:
  explicit NetworkStack(Kernel& kernel);
  ~NetworkStack();

  Inbox& inbox() { return inbox_; }
  // Gives the protocols a packet that has been paid for.
  void receive(ByteView packet, uint8_t device = 0);  // See IpHeader::device.
  // Adds what any packet touches.
  void trace_footprint(Footprint& footprint) const;

  // While off, it sends nothing and ignores what comes. Power goes off before the processes' sockets are destroyed,
  // and no connection outlives that.
  void set_powered(bool powered);
  // While paused, the NIC queues what comes, which guest::Reception has limited. The kernel holds back the timers
  // itself.
  void set_paused(bool paused) { inbox_.set_paused(paused); }

  [[nodiscard]] uint64_t tcp_retransmits() const;
  [[nodiscard]] uint64_t tcp_timeouts() const;

  Reassembler& reassembler();
  IpLayer& ip();
  TcpProtocol& tcp();
  UdpProtocol& udp();
  IcmpProtocol& icmp();
  NameService& names();
  UnixNames& unix_names();
  PassedFiles& passed_files();

 private:
  struct Parts;

  void receive_fragment(const IpPacket& fragment);
  void dispatch_if_sound(const IpPacket& packet);
  void dispatch(const IpPacket& packet);

  std::unique_ptr<Parts> parts_;
  Inbox inbox_;
};

}  // namespace simclock::kernel
