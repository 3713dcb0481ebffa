#pragma once

// Merges the guests' streams into one order that depends on no placement.

#include <functional>
#include <span>

#include "records/analysis/saved_run.h"

namespace simclock::records {

// As users see it: `fate` is kInFlight if the records end before the packet's journey does.
struct ShownPacket : TracedPacket {
  GuestId destination = 0;
  bool is_retransmission = false;  // If that was asked for.
  Instant at;                      // What it is ordered by.
  int64_t recorded_in = 0;         // With `ordinal`, its place in its destination's stream.
  uint64_t ordinal = 0;
};

// Packets from or to the filter's guests and ports, sent in its span of time, with one of its fates.
bool chooses(const Filter& filter, const ShownPacket& packet);

struct PacketQuery {
  Filter filter;
  bool with_bytes = false;
  // For these the trace is read from its start, whatever the filter. Not for a capture.
  bool with_retransmissions = false;
  // As a capture on the filter's guests would see them: what others sent is there only if delivered, and at that time.
  bool as_captured = false;
};

// Calls `take` with the packets of each interval in turn, sorted. It holds only as many intervals as a packet can take
// to reach its destination.
void for_each_packet_batch(const SavedRun& run, const PacketQuery& query,
                           const std::function<void(std::span<const ShownPacket>)>& take);

// The same, but in several parts and in no order, which costs far less.
void for_each_unsorted_batch(const SavedRun& run, const PacketQuery& query,
                             const std::function<void(const std::vector<std::span<const ShownPacket>>&)>& take);

}  // namespace simclock::records
