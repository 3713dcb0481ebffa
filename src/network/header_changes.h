#pragma once

// What routers do to a packet's IP header. Each keeps its checksum right.

#include <cstdint>

#include "base/bytes.h"

namespace simclock::network {

// Linux's default. Under `long_paths`, a packet that is sent with this or more never expires: its TTL stops at 1.
inline constexpr uint8_t kLeastLastingTtl = 64;

uint8_t ttl_of(ByteView packet);
void set_ttl(MutableByteView packet, uint8_t ttl);
// Only if the packet is capable of ECN.
void mark_congestion(MutableByteView packet);

}  // namespace simclock::network
