#pragma once

#include <cstdint>

#include "base/packet.h"
#include "base/result.h"

namespace simclock::kernel {

// SIOCGIFCONF and the SIOCGIF calls, for the guest with this address. Any other request fails with ENOTTY.
Status interface_ioctl(Ipv4Address own_address, uint32_t request, uint64_t argument);

}  // namespace simclock::kernel
