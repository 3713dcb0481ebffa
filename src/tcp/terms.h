#pragma once

#include <cstdint>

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
};

}  // namespace simclock::tcp
