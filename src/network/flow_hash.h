#pragma once

#include "base/bytes.h"
#include "base/hash.h"
#include "scenario/scenario.h"

namespace simclock::network {

// Keeps the packets of one connection on one path. Fragments carry no ports, so they go by address alone.
uint32_t flow_hash(ByteView packet, uint64_t seed);

// Which of `count` equal ports a router gives a flow. Each router mixes the hash anew, or every tier would choose
// alike.
inline uint32_t choose_port(scenario::RouterId router, uint32_t flow, uint32_t count) {
  return (mix64(uint64_t{router} << 32 | flow) >> 32) * count >> 32;
}

}  // namespace simclock::network
