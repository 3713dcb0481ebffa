#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/packet.h"

namespace simclock::kernel {

inline constexpr Ipv4Address kAnyAddress{0};
inline constexpr Ipv4Address kLoopbackAddress{0x7f000001};
inline constexpr uint32_t kLoopbackMtu = 65536;
inline constexpr int kLoopbackIndex = 1;
inline constexpr int kEthernetIndex = 2;
inline constexpr int kTransmitQueueLength = 1000;
// Both interfaces are on a /8.
inline constexpr int kPrefixBits = 8;
inline constexpr uint32_t kNetmask = ~uint32_t{0} << (32 - kPrefixBits);

constexpr Ipv4Address network_of(Ipv4Address address) { return {address.value & kNetmask}; }
constexpr Ipv4Address broadcast_of(Ipv4Address address) { return {address.value | ~kNetmask}; }
constexpr bool is_loopback(Ipv4Address address) { return network_of(address) == network_of(kLoopbackAddress); }
constexpr bool is_multicast(Ipv4Address address) { return address.value >> 28 == 0xe; }
constexpr bool is_broadcast_for(Ipv4Address own, Ipv4Address address) {
  return address.value == UINT32_MAX || address == broadcast_of(own) || address == broadcast_of(kLoopbackAddress);
}
inline constexpr char kWarningOfGroups[] = "multicast and broadcast packets reach no other guest";
// The one that a packet for this address leaves by, or counts as having come by.
constexpr int interface_for(Ipv4Address destination) {
  return is_loopback(destination) ? kLoopbackIndex : kEthernetIndex;
}
// Whether what is bound to `device`, or with 0 to none, has to do with that interface.
constexpr bool admits(int64_t device, int64_t interface) { return device == 0 || device == interface; }

struct Interface {
  int index;
  std::string_view name;
  Ipv4Address address;
  uint32_t mtu;
  uint32_t flags;  // IFF_UP and the rest.
  uint16_t hardware_type;
  std::array<uint8_t, 6> hardware_address;

  [[nodiscard]] bool is_loopback() const { return index == kLoopbackIndex; }
};

// lo and eth0, for the guest with this address.
std::array<Interface, 2> interfaces_of(Ipv4Address address);

}  // namespace simclock::kernel
