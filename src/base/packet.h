#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bandwidth.h"
#include "base/bytes.h"

namespace simclock {

// A guest's position in the scenario.
using GuestId = uint32_t;

inline constexpr size_t kEthernetMtu = 1500;
// The range of `network.mtu`: the least that tunnels leave, and what most switches carry.
inline constexpr size_t kLeastMtu = 1280;
inline constexpr size_t kLargestMtu = 9216;
inline constexpr size_t kIpHeaderBytes = 20;
// Ethernet's preamble, header, checksum and gap.
inline constexpr size_t kLinkOverheadBytes = 38;

constexpr Duration link_time(Bandwidth bandwidth, size_t ip_bytes) {
  return bandwidth.time_for(ip_bytes + kLinkOverheadBytes);
}

struct Ipv4Address {
  uint32_t value = 0;  // In host byte order.

  [[nodiscard]] std::string text() const;
  auto operator<=>(const Ipv4Address&) const = default;
};

// What became of a packet. The numbers are part of the record format.
enum class Fate : uint8_t {
  kDelivered,
  kInFlight,
  kQueueFull,
  kLoss,
  kLinkDown,
  kNoRoute,
  kPartition,
  kGuestOff,
  kGuestPaused,
  kTtlExpired,
  kSenderOff
};
inline constexpr Fate kLastFate = Fate::kSenderOff;
std::string_view name_of(Fate fate);

}  // namespace simclock
