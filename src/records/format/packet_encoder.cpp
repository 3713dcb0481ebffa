#include "records/format/packet_encoder.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"

namespace simclock::records {
namespace {

// Meeting a flow afresh costs about 25 bytes, so this adds under half a byte to each packet.
constexpr uint64_t kPacketsPerFlowBeforeRefresh = 64;
constexpr uint64_t kLeastPacketsBeforeRefresh = 1 << 16;
// 64 bytes each.
constexpr uint64_t kMostFlows = 1 << 16;
constexpr uint64_t kMoreFlowsPerGuest = 1 << 11;

}  // namespace

void PacketBatch::add(const PacketEvent& event, ByteView packet, bool keep_payload) {
  const size_t length = header_length(packet);
  const size_t in_head = std::min(length, kHeadBytes);
  Entry& entry = entries_.emplace_back();
  entry.event = event;
  entry.header_length = length;
  std::copy_n(packet.begin(), in_head, entry.head.begin());
  const size_t kept = keep_payload ? packet.size() : length;
  if (kept > in_head) {
    append(tails_, packet.subspan(in_head, kept - in_head));
  }
}

void PacketBatch::clear() {
  entries_.clear();
  tails_.clear();
}

uint32_t& PacketEncoder::GuestHistory::slot_for(const FlowKey& key) {
  for (size_t at = mix64(uint64_t{key.source} << 32 | load<uint32_t>(key.ports.data()));; ++at) {
    uint32_t& slot = index[at & (index.size() - 1)];
    if (slot == 0 || flows[slot - 1].key == key) {
      return slot;
    }
  }
}

uint32_t PacketEncoder::GuestHistory::position_of(const FlowKey& key) {
  if (flows.size() * 4 >= index.size()) {
    index.assign(std::max<size_t>(index.size() * 2, 16), 0);
    for (uint32_t position = 0; position < flows.size(); ++position) {
      slot_for(flows[position].key) = position + 1;
    }
  }
  uint32_t& slot = slot_for(key);
  if (slot == 0) {
    flows.push_back({.key = key});
    slot = flows.size();
  }
  return slot - 1;
}

void PacketEncoder::write(uint32_t local, const PacketBatch& batch, ColumnWriters& columns) {
  GuestHistory& guest = guests_[local];
  columns[kRuns].number(local);
  columns[kRuns].number(batch.entries().size());
  write_flows(guest, batch, columns);
  Skeleton skeleton;
  const uint32_t* position = positions_.data();
  for (const auto& [event, head, header_length] : batch.entries()) {
    Flow& flow = guest.flows[*position++];
    write_times(event, guest, flow, columns);
    const HeaderFields fields = take_apart(head, header_length, event.size, skeleton);
    write_skeleton(skeleton, columns);
    flow.headers.write(skeleton, fields, event.sent, event.size, columns);
  }
  columns[kTails].raw(batch.tails());
  packets_ += batch.entries().size();
}

// A pass of its own, so that the cache misses of the look-ups overlap.
void PacketEncoder::write_flows(GuestHistory& guest, const PacketBatch& batch, ColumnWriters& columns) {
  positions_.clear();
  for (const auto& entry : batch.entries()) {
    const FlowKey key = flow_of(entry.event.source, entry.head, entry.header_length);
    const size_t known = guest.flows.size();
    const uint32_t position = positions_.emplace_back(guest.position_of(key));
    const uint32_t code = position == known ? 0 : position + 1;
    columns[kFlowLow].byte(code);
    columns[kFlowHigh].number(code >> 8);
    if (code == 0) {
      columns[kNewFlows].number(key.source);
      columns[kNewFlows].byte(key.protocol);
      columns[kNewFlows].fixed(key.addresses);
      columns[kNewFlows].fixed(key.ports);
      ++flows_;
    }
  }
}

void PacketEncoder::write_times(const PacketEvent& event, GuestHistory& guest, Flow& flow,
                                ColumnWriters& columns) const {
  columns[kSizes].number(event.size);
  if (event.dropped()) {
    columns[kOutcomes].byte(static_cast<uint8_t>(event.fate));
    columns[kMishaps].number(event.dropped_at);
    columns[kMishaps].signed_number((event.sent - guest.last_arrival).count());
    return;
  }
  const uint64_t gap = (event.arrival - std::exchange(guest.last_arrival, event.arrival)).count();
  columns[kGapLow].byte(gap);
  columns[kGapMiddle].byte(gap >> 8);
  columns[kGapHigh].number(gap >> 16);
  flow.latency.write(event.arrival - event.sent, event.size, columns);
  if (event.delivered == event.arrival) {
    columns[kOutcomes].byte(kOnTime);
  } else if (event.delivered == next_on_grid(event.arrival, window_)) {
    columns[kOutcomes].byte(kOnTheGrid);
  } else {
    columns[kOutcomes].byte(kOffTheGrid);
    columns[kMishaps].signed_number((event.delivered - event.arrival).count());
  }
}

void PacketEncoder::write_skeleton(const Skeleton& skeleton, ColumnWriters& columns) {
  const uint8_t slot = hash64(bytes_of(skeleton)) % kSkeletonSlotCount;
  if (std::memcmp(&skeletons_[slot], &skeleton, sizeof skeleton) == 0) {
    columns[kSkeletonSlots].byte(slot);
    return;
  }
  skeletons_[slot] = skeleton;
  columns[kSkeletonSlots].byte(kNewSkeleton);
  columns[kNewSkeletons].byte(slot);
  columns[kNewSkeletons].fixed(skeleton);
}

bool PacketEncoder::refresh_if_due() {
  const bool cheap = packets_ >= std::max(kLeastPacketsBeforeRefresh, kPacketsPerFlowBeforeRefresh * flows_);
  if (!cheap && flows_ < kMostFlows + kMoreFlowsPerGuest * guests_.size()) {
    return false;
  }
  *this = PacketEncoder(guests_.size(), window_);
  return true;
}

}  // namespace simclock::records
