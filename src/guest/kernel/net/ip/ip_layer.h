#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/result.h"
#include "guest/devices/uplink.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/packet_prices.h"
#include "guest/kernel/core/timer.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/ip/ip_header.h"

namespace simclock::kernel {

struct InterfaceTraffic {
  uint64_t packets = 0;
  uint64_t bytes = 0;

  static constexpr size_t kEthernetHeaderBytes = 14;

  [[nodiscard]] uint64_t ip_bytes() const { return bytes - packets * kEthernetHeaderBytes; }
  void count(size_t ip_bytes) {
    ++packets;
    bytes += kEthernetHeaderBytes + ip_bytes;
  }
};

// For /proc/net/snmp.
struct ProtocolCounters {
  uint64_t tcp_received = 0;
  uint64_t tcp_sent = 0;
  uint64_t tcp_active_opens = 0;
  uint64_t tcp_passive_opens = 0;
  uint64_t tcp_failed_opens = 0;
  uint64_t tcp_connections_reset = 0;
  uint64_t tcp_resets_sent = 0;
  uint64_t tcp_listen_overflows = 0;
  uint64_t tcp_cookies_sent = 0;
  uint64_t tcp_cookies_received = 0;
  uint64_t tcp_wrong_checksums = 0;
  uint64_t udp_read = 0;
  uint64_t udp_sent = 0;
  uint64_t udp_no_ports = 0;
  uint64_t udp_overflows = 0;
  uint64_t udp_wrong_checksums = 0;
  uint64_t datagrams_cut = 0;
  uint64_t fragments_sent = 0;
  uint64_t datagrams_joined = 0;
  uint64_t fragments_received = 0;
  uint64_t wrong_headers = 0;
  uint64_t wrong_addresses = 0;
  uint64_t unknown_protocols = 0;
  uint64_t no_routes = 0;
  uint64_t icmp_cut_short = 0;
  uint64_t icmp_wrong_checksums = 0;
  // The run's totals of these two outlast a boot.
  uint64_t earlier_tcp_retransmits = 0;
  uint64_t earlier_tcp_timeouts = 0;
};

// The sending half of IPv4, with the two interfaces under it.
class IpLayer {
 public:
  explicit IpLayer(Kernel& kernel);

  [[nodiscard]] Ipv4Address address() const { return address_; }
  // While the power is off.
  void set_address(Ipv4Address address) { address_ = address; }
  [[nodiscard]] bool is_local(Ipv4Address address) const { return address == address_ || is_loopback(address); }
  [[nodiscard]] bool is_broadcast(Ipv4Address address) const;
  [[nodiscard]] bool is_group(Ipv4Address address) const { return is_multicast(address) || is_broadcast(address); }
  [[nodiscard]] size_t mtu() const { return mtu_; }
  [[nodiscard]] size_t mtu_to(Ipv4Address destination) const {
    return is_local(destination) ? kMaxIpPacketBytes : path_mtus_.empty() ? mtu() : path_mtu(destination);
  }
  // From ICMP's "fragmentation needed". It is forgotten after ten minutes.
  [[nodiscard]] bool has_met_a_narrow_path() const { return !path_mtus_.empty(); }
  void learn_path_mtu(Ipv4Address destination, size_t mtu);
  // The source address to use for a socket that is bound to `bound`, and to `device` unless that is 0.
  [[nodiscard]] Result<Ipv4Address> source_for(Ipv4Address destination, Ipv4Address bound, int device) const;
  // Linux sends by a socket's device even what cannot arrive that way.
  [[nodiscard]] bool leads_to(int device, Ipv4Address destination) const {
    return admits(device, interface_for(destination)) || destination == address_;
  }
  // Not an address that this guest has had, or will have.
  [[nodiscard]] bool is_anothers(Ipv4Address destination) const;
  // Only guests can be reached.
  [[nodiscard]] Status check_reachable(Ipv4Address destination);

  // A sender that can wait asks first, and joins the line if there is no room or others wait. Sending never fails.
  bool has_room(Ipv4Address destination, size_t payload_size) {
    const size_t size = std::min(kIpHeaderBytes + payload_size, mtu());
    return is_local(destination) || ((line_.empty() || serving_line_) && uplink_.has_room(kernel_.now(), size));
  }
  // The waiter is taken out of the line and told, once.
  void wait_for_room(Waiter& waiter);
  devices::Uplink& uplink() { return uplink_; }
  void change_uplink(const scenario::LinkSpec& link);

  // Makes one packet, within the MTU, and gives its payload to be filled before the next call.
  // One for another guest may end in `held` bytes, which count in its size but are left out of what is to be filled.
  MutableByteView emit(IpHeader header, size_t payload_size, bool apart = false, const HeldBytes* held = nullptr);
  // Gives the datagram an id, and fragments it if need be. `apart` is as for Uplink::add.
  void send(IpHeader header, ByteView payload, bool apart = false);

  // For a packet that has come from the link or the loopback.
  void charge_for_arrival(ByteView packet);
  [[nodiscard]] bool is_in_train(ByteView packet) const;
  // The real time at which the kernel began to work on the packet that the protocols now have.
  [[nodiscard]] Duration arrival_time() const { return kernel_.realtime() - time_in_work; }

  [[nodiscard]] bool powered() const { return powered_; }
  void set_powered(bool powered);

  Duration time_in_work{};  // Zero, unless the protocols have a packet from the link.
  InterfaceTraffic looped;
  InterfaceTraffic received;
  InterfaceTraffic sent;
  ProtocolCounters counters;

 private:
  using Line = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  template <void (IpLayer::*Action)()>
  struct Alarm final : Timer {
    explicit Alarm(IpLayer& owner) : Timer(owner.kernel_.timers(), TimeBase::kTrue), layer(owner) {}
    void on_expiry() override { (layer.*Action)(); }
    IpLayer& layer;
  };

  struct Looped {
    Bytes packet;
    uint8_t device;
  };

  struct PathMtu {
    size_t bytes;
    Instant until;
  };

  [[nodiscard]] size_t path_mtu(Ipv4Address destination) const;
  void charge(scenario::Price price, uint8_t protocol, size_t size);
  MutableByteView loop_back(size_t size, uint8_t device);
  void serve_line();
  void set_room_alarm();
  void deliver_looped();

  Kernel& kernel_;
  Ipv4Address address_;
  uint16_t next_id_ = 0;
  uint16_t mtu_;
  PacketPrices packet_prices_{mtu_};
  bool powered_ = true;
  bool serving_line_ = false;
  devices::Uplink uplink_;
  Line line_;
  Alarm<&IpLayer::serve_line> room_alarm_{*this};
  // Delivered from a timer, so that no protocol is entered while it is sending.
  std::vector<Looped> looped_;
  Alarm<&IpLayer::deliver_looped> loop_alarm_{*this};
  std::map<uint32_t, PathMtu> path_mtus_;
  Bytes unroutable_;  // Where the answer to a forged source is written, and left.
};

}  // namespace simclock::kernel
