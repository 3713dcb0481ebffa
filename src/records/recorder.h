#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/packet.h"
#include "guest/guest.h"
#include "records/format/items.h"
#include "records/segment.h"
#include "scenario/scenario.h"

namespace simclock::records {

// A packet is recorded in its destination's stream. A dropped one travels on without using any queue, so that it too
// joins that stream in an order that no placement can change.
struct PacketRecord {
  GuestId source = 0;
  Fate fate = Fate::kDelivered;
  Instant sent;
  Instant arrival;          // If not dropped.
  Instant delivered;        // Or dropped. The packet was in flight at the end if this is not before the end.
  uint32_t dropped_at = 0;  // If dropped by a port: its number (network/port_id.h).
  ByteView bytes;
  uint32_t turn = 0;  // Among the packets that its source sent at that instant.
};

// Turns what happens on one worker into segments. No I/O, and no state that a checkpoint needs.
class Recorder {
 public:
  // Segments are abridged until one ends at `abridged_until`, which is the start of an interval. None may pass it.
  Recorder(const scenario::Scenario& scenario, const std::vector<GuestId>& guests, Instant from,
           Instant abridged_until = kStart);
  ~Recorder();

  // `local` is a position in the constructor's `guests`.
  void prefetch_guest(uint32_t local) const;  // For `sent`.
  void sent(uint32_t local, Instant sent, GuestId destination);
  void packet(uint32_t local, const PacketRecord& record);
  // For spare time: encodes a few packets, if so many wait that they would soon have to be encoded all at once.
  bool work_ahead();
  // A paused guest's NIC has taken in a packet that was recorded as delivered.
  void packet_kept(uint32_t local, Instant due);
  // The pause is over, and the guest has got that packet or has been killed.
  void kept_packet_gone(uint32_t local, Instant due, bool is_lost);
  void output(uint32_t local, Instant at, guest::OutputStream stream, ByteView text);
  void grant(uint32_t local, Instant horizon, Instant latest_read);
  void port(const PortSample& sample);
  void usage(const UsageSample& sample);
  // After the end.
  void file_step(const FileStep& step);

  // The run ends at `end`, before its duration. Say so before closing the interval that `end` falls in.
  void ends_at(Instant end);

  // All that was recorded since the last call belongs to the interval that starts at `start`.
  void close_interval(Instant start);

  // Where the open segment must end, if it is abridged.
  [[nodiscard]] std::optional<Instant> abridged_until() const;
  void stop_abridging_at(Instant interval);

  // How much waits for the next segment.
  [[nodiscard]] size_t pending_bytes() const;
  // Every interval before `until` has been closed, or had nothing in it.
  Segment take_segment(Instant until);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace simclock::records
