#include "guest/kernel/net/ip/interfaces.h"

#include <net/if.h>
#include <net/if_arp.h>

#include "guest/world.h"
#include "scenario/cards.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kLowerUp = 1 << 16;  // IFF_LOWER_UP, which <net/if.h> lacks.
constexpr uint32_t kWorkingFlags = IFF_UP | IFF_RUNNING | kLowerUp;

}  // namespace

Interface loopback_interface() {
  return {kLoopbackIndex,  "lo", kLoopbackAddress, kPrefixBits, kLoopbackMtu, kWorkingFlags | IFF_LOOPBACK,
          ARPHRD_LOOPBACK, {}};
}

Interface ethernet_interface(size_t number, Ipv4Address address, uint8_t prefix_bits) {
  constexpr std::array<std::string_view, scenario::kMaxCardsOfGuest> kNames{"eth0", "eth1", "eth2", "eth3"};
  constexpr uint8_t kLocallyAdministered = 2;
  const auto octet = [address](int index) { return static_cast<uint8_t>(address.value >> (24 - 8 * index)); };
  return {kEthernetIndex + static_cast<int>(number),
          kNames.at(number),
          address,
          prefix_bits,
          guest::world().scenario().network.mtu,
          kWorkingFlags | IFF_BROADCAST | IFF_MULTICAST,
          ARPHRD_ETHER,
          {kLocallyAdministered, 0, octet(0), octet(1), octet(2), octet(3)}};
}

}  // namespace simclock::kernel
