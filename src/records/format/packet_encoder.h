#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "records/format/flow_history.h"
#include "records/format/packet_coding.h"
#include "records/format/packet_event.h"

namespace simclock::records {

// Packets for one guest that wait to be encoded together, while its flows are in the cache.
class PacketBatch {
 public:
  struct Entry {
    PacketEvent event;
    Head head;
    uint8_t header_length;
  };

  void add(const PacketEvent& event, ByteView packet, bool keep_payload);
  void clear();

  [[nodiscard]] std::span<const Entry> entries() const { return entries_; }
  [[nodiscard]] ByteView tails() const { return tails_; }

 private:
  std::vector<Entry> entries_;
  Bytes tails_;  // What is kept of each packet beyond its head.
};

// Codes each packet against the earlier ones of its flow, across segments.
class PacketEncoder {
 public:
  PacketEncoder(size_t guests, Duration window) : window_(window), guests_(guests) {}

  // Writes one run.
  void write(uint32_t local, const PacketBatch& batch, ColumnWriters& columns);

  // Between segments. Forgets all history if that is now cheap, or if dead flows have piled up, and says whether it
  // did. Readers can start at such a point.
  bool refresh_if_due();

 private:
  struct alignas(64) Flow {
    FlowKey key;
    LatencyHistory latency;
    HeaderHistory headers;
  };

  struct GuestHistory {
    std::vector<Flow> flows;
    std::vector<uint32_t> index;  // Open addressing: a flow's position plus one, or 0.
    Instant last_arrival;

    // Adds the flow if it is new.
    uint32_t position_of(const FlowKey& key);
    uint32_t& slot_for(const FlowKey& key);
  };

  void write_flows(GuestHistory& guest, const PacketBatch& batch, ColumnWriters& columns);
  void write_times(const PacketEvent& event, GuestHistory& guest, Flow& flow, ColumnWriters& columns) const;
  void write_skeleton(const Skeleton& skeleton, ColumnWriters& columns);

  Duration window_;
  std::vector<GuestHistory> guests_;
  std::array<Skeleton, kSkeletonSlotCount> skeletons_{};
  std::vector<uint32_t> positions_;  // Of the flows of the batch in hand.
  uint64_t packets_ = 0;
  uint64_t flows_ = 0;
};

}  // namespace simclock::records
