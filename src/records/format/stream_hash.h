#pragma once

// How blocks are hashed. The recorder and the audit share this, and the digest is made of it.

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/hash.h"
#include "records/format/packet_event.h"
#include "records/format/segment_directory.h"

namespace simclock::records {

inline uint64_t chain(uint64_t hash, uint64_t next) { return mix64(hash + next); }

inline void add_packet(Block& block, const PacketEvent& packet, uint64_t bytes_hash) {
  const std::array<int64_t, 4> words = {
      to_ns(packet.sent), packet.dropped() ? packet.dropped_at : to_ns(packet.arrival),
      packet.dropped() ? 0 : to_ns(packet.delivered),
      int64_t{packet.source} | int64_t{packet.size} << 32 | static_cast<int64_t>(packet.fate) << 48};
  block.hash = hash64(bytes_of(words), block.hash);
  block.bytes_hash = chain(block.bytes_hash, bytes_hash);
  block.packet_sum += hash64(bytes_of(words), bytes_hash);
  ++block.count;
  if (packet.dropped()) {
    ++block.dropped;
    return;
  }
  block.least_lateness = std::min(block.least_lateness, packet.delivered - packet.arrival);
  block.most_lateness = std::max(block.most_lateness, packet.delivered - packet.arrival);
}

// These are summed, so that the audit can rebuild a sender's hash from its receivers' records, in any order.
inline uint64_t send_hash(Instant sent, GuestId destination) { return mix64(mix64(to_ns(sent)) + destination + 1); }

// A block's hash has a packet as delivered once it is due. These take that back, for one that a paused guest's NIC
// never hands over, and for one that is due after the end.
inline uint64_t withheld_hash(Instant due) { return mix64(mix64(to_ns(due)) + 1); }
inline uint64_t in_flight_hash(Instant due) { return mix64(mix64(to_ns(due)) + 2); }

inline void add_output(Block& block, Instant at, ByteView text) {
  block.hash = chain(chain(block.hash, to_ns(at)), hash64(text));
  block.count += text.size();
}

}  // namespace simclock::records
