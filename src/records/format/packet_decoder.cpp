#include "records/format/packet_decoder.h"

#include <endian.h>

#include <algorithm>

namespace simclock::records {
PacketDecoder::PacketDecoder(const SegmentDirectory& directory, size_t guests_in_run, bool with_bytes)
    : window_(directory.window),
      payloads_(directory.payloads),
      has_timed_drops_(directory.version >= kVersionWithTimedDrops),
      with_bytes_(with_bytes),
      guests_in_run_(guests_in_run),
      guests_(directory.guests.size()) {}

PacketDecoder::Run PacketDecoder::read(ColumnReaders& columns) {
  const auto local = static_cast<uint32_t>(columns[kRuns].number_below(guests_.size()));
  GuestHistory& guest = guests_[local];
  packets_.resize(columns[kRuns].number_below(kLongestRun + 1));
  for (TracedPacket& packet : packets_) {
    packet.flow = read_flow(guest, columns);
    __builtin_prefetch(&guest.flows[packet.flow]);
  }
  for (TracedPacket& packet : packets_) {
    Flow& flow = guest.flows[packet.flow];
    packet.source = flow.key.source;
    packet.protocol = flow.key.protocol;
    packet.source_port = be16toh(load<uint16_t>(&flow.key.ports[0]));
    packet.destination_port = be16toh(load<uint16_t>(&flow.key.ports[2]));
    read_times(packet, guest, flow, columns);
  }
  if (with_bytes_) {
    read_bytes(guest, columns);
  }
  return {local, packets_};
}

uint32_t PacketDecoder::read_flow(GuestHistory& guest, ColumnReaders& columns) const {
  const uint64_t code = columns[kFlowLow].byte() | columns[kFlowHigh].number() << 8;
  if (code != 0) {
    require(code <= guest.flows.size(), "a packet belongs to no flow");
    return code - 1;
  }
  ColumnReader& in = columns[kNewFlows];
  guest.flows.push_back({.key = {.source = static_cast<GuestId>(in.number_below(guests_in_run_)),
                                 .protocol = in.byte(),
                                 .addresses = in.fixed<decltype(FlowKey::addresses)>(),
                                 .ports = in.fixed<decltype(FlowKey::ports)>()}});
  return guest.flows.size() - 1;
}

void PacketDecoder::read_times(PacketEvent& event, GuestHistory& guest, Flow& flow, ColumnReaders& columns) const {
  event.size = columns[kSizes].number_below(1 << 16);
  const uint8_t code = columns[kOutcomes].byte();
  const uint8_t outcome = code % kHasTurn;
  event.turn = code >= kHasTurn ? columns[kMishaps].number() : 0;
  if (outcome != kOnTime && outcome != kOnTheGrid && outcome != kOffTheGrid) {
    event.fate = static_cast<Fate>(outcome);
    require(event.dropped() && event.fate <= kLastFate, "a packet has an unknown fate");
    event.dropped_at = columns[kMishaps].number();
    event.sent = checked_instant(guest.last_arrival, columns[kMishaps].signed_number());
    event.arrival = kNever;
    event.delivered = checked_instant(event.sent, has_timed_drops_ ? columns[kMishaps].signed_number() : 0);
    return;
  }
  event.fate = Fate::kDelivered;
  event.dropped_at = 0;
  const uint64_t gap = columns[kGapLow].byte() | columns[kGapMiddle].byte() << 8 | columns[kGapHigh].number() << 16;
  event.delivered = event.arrival = guest.last_arrival = checked_instant(guest.last_arrival, gap);
  event.sent = checked_instant(event.arrival, -flow.latency.read(event.size, columns));
  if (outcome == kOnTheGrid) {
    event.delivered = next_on_grid(event.arrival, window_);
  } else if (outcome == kOffTheGrid) {
    event.delivered = checked_instant(event.arrival, columns[kMishaps].signed_number());
  }
}

const Skeleton& PacketDecoder::read_skeleton(ColumnReaders& columns) {
  uint8_t slot = columns[kSkeletonSlots].byte();
  if (slot == kNewSkeleton) {
    slot = columns[kNewSkeletons].byte();
    const auto skeleton = columns[kNewSkeletons].fixed<Skeleton>();
    require(slot != kNewSkeleton && skeleton.is_sane(), "a packet's header makes no sense");
    skeletons_[slot] = skeleton;
  }
  return skeletons_[slot];
}

void PacketDecoder::read_bytes(GuestHistory& guest, ColumnReaders& columns) {
  guest.headers.resize(guest.flows.size());
  size_t most_bytes = 0;
  for (const TracedPacket& packet : packets_) {
    most_bytes += packet.size;
    __builtin_prefetch(&guest.headers[packet.flow]);
  }
  // The packets point into the buffer, so it must not move while it fills.
  bytes_.clear();
  bytes_.reserve(most_bytes);
  for (TracedPacket& packet : packets_) {
    const Skeleton& skeleton = read_skeleton(columns);
    require(skeleton.length <= packet.size, "a packet is shorter than its headers");
    const HeaderFields fields = guest.headers[packet.flow].read(skeleton, packet.sent, packet.size, columns);
    const Head head = put_together(skeleton, guest.flows[packet.flow].key, fields, packet.size);
    const size_t in_head = std::min<size_t>(skeleton.length, kHeadBytes);
    const size_t kept = payloads_ ? packet.size : skeleton.length;
    append(bytes_, {head.data(), in_head});
    append(bytes_, columns[kTails].raw(kept - in_head));
    packet.bytes = ByteView(bytes_).last(kept);
  }
}

}  // namespace simclock::records
