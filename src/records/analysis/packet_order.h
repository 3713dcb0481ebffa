#pragma once

// Merges the guests' streams into one order that depends on no placement.

#include <functional>
#include <span>

#include "guest/reception.h"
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

// Turns a recorded fate into that of a ShownPacket.
class ShownFates {
 public:
  explicit ShownFates(const SavedRun& run);

  [[nodiscard]] Fate of(const TracedPacket& packet, GuestId destination, int64_t recorded_in) const {
    if (packet.delivered >= manifest_.limit()) {
      return Fate::kInFlight;
    }
    if (packet.dropped()) {
      return recorded_in >= manifest_.end_interval() ? Fate::kInFlight : packet.fate;
    }
    return pauses_.empty() ? packet.fate : beside_pauses(packet.delivered, destination);
  }

 private:
  [[nodiscard]] Fate beside_pauses(Instant delivered, GuestId destination) const;

  const RecordsManifest& manifest_;
  std::vector<guest::Pauses> pauses_;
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

// For those who need no order within an interval, which costs far less. It reads all tapes side by side, an interval at
// a time. `visitor_for` is called on the thread that is about to read that tape. In between, `on_whole` gets the
// interval before which every packet that was sent has been visited; at last, kNoInterval.
void read_in_step(const SavedRun& run, const TapeDeck& deck, const Filter& times,
                  const std::function<RecordVisitor&(size_t tape)>& visitor_for,
                  const std::function<void(int64_t)>& on_whole);

}  // namespace simclock::records
