#pragma once

#include <cstdint>
#include <span>

#include "base/result.h"
#include "guest/kernel/net/ip/interfaces.h"

namespace simclock::kernel {

// SIOCGIFCONF and the SIOCGIF calls, for the guest with this address. Any other request fails with ENOTTY.
Status interface_ioctl(std::span<const Interface> interfaces, uint32_t request, uint64_t argument);

}  // namespace simclock::kernel
