#pragma once

// A message is a RelayHeader, a WorkerState for each of the sender's workers if it is a neighbour, packets, ghosts, a
// Receipt if it ends a feed, ForFellows, Bookings, Waybills, SightingItems and NewsItems. Packets that would make it
// long go ahead, with only a RelayHeader.

#include <stdexcept>

#include "engine/sync/host_tree.h"

namespace simclock::engine {

struct RelayHeader {
  Instant idle_until;
  uint16_t heeds_skips;
  uint16_t is_for_fellow;
  uint32_t has_only_packets;
  WorkerState side;  // For a branch of the host tree.
  MessageSerial serial;
  uint64_t packet_bytes;
  uint64_t ghost_bytes;
  uint64_t receipt_bytes;
  uint64_t bookings;
  uint64_t waybills;
  uint64_t sightings;
};

// In each message of a stand-in to a fellow.
struct ForFellows {
  WorkerState state;   // Of all its workers.
  Instant idle_until;  // As far as the fellows are concerned.
};

struct SightingItem {
  events::Topic topic;
  uint32_t origin;
  events::Sighting sighting;
};

// News is passed on for third parties too, so that it is never overtaken by an idle_until that came by another way.
struct NewsItem {
  uint64_t worker;
  News news;
};

inline ByteView take_bytes(ByteView& message, size_t size) {
  if (size > message.size()) {
    throw std::runtime_error("a message from another host is cut short");
  }
  const ByteView taken = message.first(size);
  message = message.subspan(size);
  return taken;
}

}  // namespace simclock::engine
