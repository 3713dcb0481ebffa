#include "guest/guest.h"

#include "base/held_packet.h"

namespace simclock::guest {

void Sink::transmit_held(Instant sent, Instant departed, ByteView headers, const HeldBytes& payload) {
  Bytes packet(headers.size() + payload.size());
  join_packet(headers, payload, packet.data());
  payload.release();
  transmit(sent, departed, packet);
}

}  // namespace simclock::guest
