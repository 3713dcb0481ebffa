#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "records/format/flow_history.h"
#include "records/format/packet_coding.h"
#include "records/format/packet_log.h"

namespace simclock::records {

// Codes each packet against the earlier ones of its flow, across segments.
class PacketEncoder {
 public:
  PacketEncoder(size_t guests, Duration window) : window_(window), guests_(guests) {}

  // Writes all of a run but its tails.
  void write(uint32_t local, PacketLog::Run run, ColumnWriters& columns);

  // Between segments. Forgets all history if that is now cheap, or if dead flows have piled up, and says whether it
  // did. Readers can start at such a point. `chain_bytes` is the size of the segments since the last one.
  bool refresh_if_due(bool is_overdue, uint64_t chain_bytes);

 private:
  struct alignas(64) Flow {
    FlowKey key;
    LatencyHistory latency;
    HeaderHistory headers;
  };

  struct GuestHistory {
    std::vector<Flow> flows;
    // Open addressing: a flow's position plus one, or 0.
    std::vector<uint32_t> index = std::vector<uint32_t>(16);
    Instant last_arrival;

    // Adds the flow if it is new.
    uint32_t position_of(const FlowKey& key);
    uint32_t& slot_for(const FlowKey& key);
    [[nodiscard]] size_t home_of(const FlowKey& key) const;
  };

  void fetch_flows(const GuestHistory& guest, PacketLog::Run run);
  Flow& write_flow(GuestHistory& guest, const FlowKey& key, ColumnWriters& columns);
  void write_times(const PacketEvent& event, GuestHistory& guest, Flow& flow, ColumnWriters& columns) const;
  void write_skeleton(const Skeleton& skeleton, ColumnWriters& columns);

  Duration window_;
  std::vector<GuestHistory> guests_;
  std::array<Skeleton, kSkeletonSlotCount> skeletons_{};
  std::vector<FlowKey> keys_;  // Of the run in hand.
  uint64_t packets_ = 0;
  uint64_t flows_ = 0;
};

}  // namespace simclock::records
