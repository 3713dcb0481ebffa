#include "records/format/packet_encoder.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"

namespace simclock::records {
namespace {

// Meeting a flow afresh costs about 25 bytes, so this adds under half a byte to each packet.
constexpr uint64_t kPacketsPerFlowBeforeRefresh = 64;
constexpr uint64_t kLeastPacketsBeforeRefresh = 1 << 16;
// Output and payloads lengthen a chain too. Beside that many bytes, a refresh adds under 1%.
constexpr uint64_t kBytesPerFlowBeforeRefresh = 4096;
constexpr uint64_t kLeastBytesBeforeRefresh = 1 << 20;
// 64 bytes each.
constexpr uint64_t kMostFlows = 1 << 16;
constexpr uint64_t kMoreFlowsPerGuest = 1 << 11;

}  // namespace

size_t PacketEncoder::GuestHistory::home_of(const FlowKey& key) const {
  return mix64(uint64_t{key.source} << 32 | load<uint32_t>(key.ports.data())) & (index.size() - 1);
}

uint32_t& PacketEncoder::GuestHistory::slot_for(const FlowKey& key) {
  size_t at = home_of(key);
  while (index[at] != 0 && flows[index[at] - 1].key != key) {
    at = (at + 1) & (index.size() - 1);
  }
  return index[at];
}

uint32_t PacketEncoder::GuestHistory::position_of(const FlowKey& key) {
  if (flows.size() * 4 >= index.size()) {
    index.assign(index.size() * 2, 0);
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

void PacketEncoder::write(uint32_t local, PacketLog::Run run, ColumnWriters& columns) {
  GuestHistory& guest = guests_[local];
  columns[kRuns].number(local);
  columns[kRuns].number(run.size());
  fetch_flows(guest, run);
  Skeleton skeleton;
  for (size_t at = 0; at < run.size(); ++at) {
    const PacketEvent& event = run[at]->event;
    Flow& flow = write_flow(guest, keys_[at], columns);
    write_times(event, guest, flow, columns);
    const HeaderFields fields = take_apart(run[at]->head, run[at]->header_length, event.size, skeleton);
    write_skeleton(skeleton, columns);
    flow.headers.write(skeleton, fields, event.sent, event.size, columns);
  }
  packets_ += run.size();
}

// A look-up is two cache misses, one after the other. Done for a whole run at once, they overlap.
void PacketEncoder::fetch_flows(const GuestHistory& guest, PacketLog::Run run) {
  keys_.clear();
  for (const PacketLog::Entry* entry : run) {
    const FlowKey& key = keys_.emplace_back(flow_of(entry->event.source, entry->head, entry->header_length));
    __builtin_prefetch(&guest.index[guest.home_of(key)]);
  }
  for (const FlowKey& key : keys_) {
    if (const uint32_t slot = guest.index[guest.home_of(key)]; slot != 0) {
      __builtin_prefetch(&guest.flows[slot - 1]);
    }
  }
}

PacketEncoder::Flow& PacketEncoder::write_flow(GuestHistory& guest, const FlowKey& key, ColumnWriters& columns) {
  const size_t known = guest.flows.size();
  const uint32_t position = guest.position_of(key);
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
  return guest.flows[position];
}

void PacketEncoder::write_times(const PacketEvent& event, GuestHistory& guest, Flow& flow,
                                ColumnWriters& columns) const {
  columns[kSizes].number(event.size);
  if (event.turn > 0) {
    columns[kMishaps].number(event.turn);
  }
  const auto write_outcome = [&](uint8_t outcome) {
    columns[kOutcomes].byte(outcome + (event.turn > 0 ? kHasTurn : 0));
  };
  if (event.dropped()) {
    write_outcome(static_cast<uint8_t>(event.fate));
    columns[kMishaps].number(event.dropped_at);
    columns[kMishaps].signed_number((event.sent - guest.last_arrival).count());
    columns[kMishaps].signed_number((event.delivered - event.sent).count());
    return;
  }
  const uint64_t gap = (event.arrival - std::exchange(guest.last_arrival, event.arrival)).count();
  columns[kGapLow].byte(gap);
  columns[kGapMiddle].byte(gap >> 8);
  columns[kGapHigh].number(gap >> 16);
  flow.latency.write(event.arrival - event.sent, event.size, columns);
  if (event.delivered == event.arrival) {
    write_outcome(kOnTime);
  } else if (event.delivered == next_on_grid(event.arrival, window_)) {
    write_outcome(kOnTheGrid);
  } else {
    write_outcome(kOffTheGrid);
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

bool PacketEncoder::refresh_if_due(bool is_overdue, uint64_t chain_bytes) {
  const bool cheap = packets_ >= std::max(kLeastPacketsBeforeRefresh, kPacketsPerFlowBeforeRefresh * flows_) ||
                     chain_bytes >= std::max(kLeastBytesBeforeRefresh, kBytesPerFlowBeforeRefresh * flows_);
  if (!cheap && !is_overdue && flows_ < kMostFlows + kMoreFlowsPerGuest * guests_.size()) {
    return false;
  }
  *this = PacketEncoder(guests_.size(), window_);
  return true;
}

}  // namespace simclock::records
