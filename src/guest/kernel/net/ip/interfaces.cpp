#include "guest/kernel/net/ip/interfaces.h"

#include <net/if.h>
#include <net/if_arp.h>

#include "guest/world.h"

namespace simclock::kernel {

std::array<Interface, 2> interfaces_of(Ipv4Address address) {
  constexpr uint32_t kLowerUp = 1 << 16;  // IFF_LOWER_UP, which <net/if.h> lacks.
  constexpr uint32_t kWorking = IFF_UP | IFF_RUNNING | kLowerUp;
  constexpr uint8_t kLocallyAdministered = 2;
  const auto octet = [address](int index) { return static_cast<uint8_t>(address.value >> (24 - 8 * index)); };
  return {{{kLoopbackIndex, "lo", kLoopbackAddress, kLoopbackMtu, kWorking | IFF_LOOPBACK, ARPHRD_LOOPBACK, {}},
           {kEthernetIndex,
            "eth0",
            address,
            guest::world().scenario().network.mtu,
            kWorking | IFF_BROADCAST | IFF_MULTICAST,
            ARPHRD_ETHER,
            {kLocallyAdministered, 0, octet(0), octet(1), octet(2), octet(3)}}}};
}

}  // namespace simclock::kernel
