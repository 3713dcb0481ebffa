#pragma once

// What routers do to a packet's IP header. Each keeps its checksum right.

#include <cstdint>

#include "base/bytes.h"

namespace simclock::network {

// Linux's default. A packet that is sent with this or more never expires: its TTL stops at 1. A scenario's paths may
// be of any length, and a process guest has no sysctl with which to match them.
inline constexpr uint8_t kLeastLastingTtl = 64;

uint8_t ttl_of(ByteView packet);
void set_ttl(MutableByteView packet, uint8_t ttl);
// Only if the packet is capable of ECN.
void mark_congestion(MutableByteView packet);

}  // namespace simclock::network
