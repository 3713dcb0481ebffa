#pragma once

#include <cstdint>

#include "guest/devices/uplink.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/timer.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/kernel/net/ip/interfaces.h"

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

// One of eth0, eth1 and so on: its address, its uplink's queue, and the senders that wait for room there.
class NetworkCard final : private Timer {
 public:
  NetworkCard(Kernel& kernel, uint8_t number, Ipv4Address address, uint8_t prefix_bits, const scenario::LinkSpec& link);

  [[nodiscard]] size_t number() const { return number_; }
  [[nodiscard]] int index() const { return kEthernetIndex + number_; }
  [[nodiscard]] Interface interface() const { return ethernet_interface(number_, address, prefix_bits_); }
  [[nodiscard]] bool is_on_subnet_of(Ipv4Address other) const {
    return (other.value ^ address.value) >> (32 - prefix_bits_) == 0;
  }

  // A sender that can wait asks first, and joins the line if there is no room or others wait.
  bool has_room(Instant now, size_t ip_bytes) {
    return (line_.empty() || serving_line_) && uplink.has_room(now, ip_bytes);
  }
  // The waiter is taken out of the line and told, once.
  void wait_for_room(Waiter& waiter);
  void change_uplink(const scenario::LinkSpec& link);
  void lose_power();

  Ipv4Address address;
  devices::Uplink uplink;
  InterfaceTraffic received;
  InterfaceTraffic sent;

 private:
  void on_expiry() override;
  void set_room_alarm();

  Kernel& kernel_;
  uint16_t mtu_;
  uint8_t number_;
  uint8_t prefix_bits_;
  bool serving_line_ = false;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> line_;
};

}  // namespace simclock::kernel
