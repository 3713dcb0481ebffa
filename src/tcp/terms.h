#pragma once

#include <algorithm>
#include <cstdint>

#include "tcp/segment.h"

namespace simclock::tcp {

// What the two ends agreed in the handshake.
struct Terms {
  uint16_t send_size = 0;          // The most payload in a segment, each way, with room left for timestamps.
  uint16_t largest_send_size = 0;  // On a path that is wide enough.
  uint16_t receive_size = 0;
  uint8_t send_scale = 0;
  uint8_t receive_scale = 0;
  bool scaling : 1 = true;
  bool timestamps : 1 = true;
  bool sack : 1 = true;
  bool ecn : 1 = false;

  [[nodiscard]] uint32_t send_size_for(uint32_t mtu) const {
    return std::min<uint32_t>(largest_send_size, std::min<uint32_t>(mtu, UINT16_MAX) - kIpHeaderBytes - kHeaderBytes -
                                                     (timestamps ? kTimestampOptionBytes : 0));
  }
  // What our MSS option said.
  [[nodiscard]] uint32_t offered_size() const { return receive_size + (timestamps ? kTimestampOptionBytes : 0); }
};

}  // namespace simclock::tcp
