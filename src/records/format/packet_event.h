#pragma once

#include <cstdint>

#include "base/packet.h"
#include "base/time.h"

namespace simclock::records {

// What happened to a packet, apart from its bytes.
struct PacketEvent {
  Instant sent;
  Instant arrival;    // If not dropped.
  Instant delivered;  // Or dropped.
  GuestId source = 0;
  uint32_t dropped_at = 0;
  uint32_t turn = 0;  // How many packets its source had sent before it at the same instant.
  uint16_t size = 0;
  Fate fate = Fate::kDelivered;

  [[nodiscard]] bool dropped() const { return fate > Fate::kInFlight; }
};

}  // namespace simclock::records
