#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "records/format/flow_history.h"
#include "records/format/packet_coding.h"
#include "records/format/packet_event.h"
#include "records/format/segment_directory.h"

namespace simclock::records {

struct TracedPacket : PacketEvent {
  uint8_t protocol = 0;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t flow = 0;  // A small number that the packets of one flow to one guest share, for a while.
  ByteView bytes;     // Its headers, and its payload in a full trace; if they were asked for.
};

// Reads back what PacketEncoder wrote, from a fresh segment on.
class PacketDecoder {
 public:
  struct Run {
    uint32_t local = 0;
    std::span<const TracedPacket> packets;  // Good until the next read.
  };

  // Without `with_bytes` it needs only the columns from kRuns to kMishaps, and is several times as quick.
  PacketDecoder(const SegmentDirectory& directory, size_t guests_in_run, bool with_bytes);

  Run read(ColumnReaders& columns);

 private:
  struct Flow {
    FlowKey key;
    LatencyHistory latency;
  };

  struct GuestHistory {
    std::vector<Flow> flows;
    std::vector<HeaderHistory> headers;
    Instant last_arrival;
  };

  uint32_t read_flow(GuestHistory& guest, ColumnReaders& columns) const;
  void read_times(PacketEvent& event, GuestHistory& guest, Flow& flow, ColumnReaders& columns) const;
  const Skeleton& read_skeleton(ColumnReaders& columns);
  void read_bytes(GuestHistory& guest, ColumnReaders& columns);

  Duration window_;
  bool payloads_;
  bool has_timed_drops_;
  bool with_bytes_;
  size_t guests_in_run_;
  std::vector<GuestHistory> guests_;
  std::array<Skeleton, kSkeletonSlotCount> skeletons_{};
  std::vector<TracedPacket> packets_;
  Bytes bytes_;
};

}  // namespace simclock::records
