#pragma once

#include <cstdint>

#include "tcp/segment.h"

namespace simclock::tcp {

// What the two ends agreed in the handshake.
struct Terms {
  uint16_t send_size = 0;  // The most payload in a segment, each way, with room left for timestamps.
  uint16_t receive_size = 0;
  uint8_t send_scale = 0;
  uint8_t receive_scale = 0;
  bool scaling = true;
  bool timestamps = true;
  bool sack = true;
  bool ecn = false;

  // What our MSS option said.
  [[nodiscard]] uint32_t offered_size() const { return receive_size + (timestamps ? kTimestampOptionBytes : 0); }
};

}  // namespace simclock::tcp
