#include "engine/sync/kept_traffic.h"

#include <sys/mman.h>
#include <sys/user.h>

#include <algorithm>
#include <cstddef>
#include <limits>
#include <utility>

#include "base/hash.h"

namespace simclock::engine {
namespace {

using network::CheckpointNumber;
using network::Transit;

constexpr size_t kBlockBytes = 1 << 20;
constexpr uint64_t kBytesBetweenAskings = 16 << 20;
constexpr size_t kMarkOffset = offsetof(Transit, checkpoint_mark);

// One call for all its pages is cheaper than a fault for each.
Bytes fresh_block(bool is_likely_to_fill) {
  Bytes block;
  block.reserve(kBlockBytes);
  if (is_likely_to_fill) {
    madvise(block.data() + -reinterpret_cast<uintptr_t>(block.data()) % PAGE_SIZE, kBlockBytes - PAGE_SIZE,
            MADV_POPULATE_WRITE);
  }
  return block;
}

}  // namespace

uint64_t fingerprint_of_packet(ByteView packet) {
  return long_hash64(packet.subspan(kMarkOffset + 1)) + mix64(hash64(packet.first(kMarkOffset)));
}

void for_each_with_way(ByteView row, const std::function<void(ByteView, Way)>& visit) {
  while (!row.empty()) {
    const ByteView packet = row.subspan(sizeof(Way), network::first_transit_size(row.subspan(sizeof(Way))));
    visit(packet, load<Way>(row.data()));
    row = row.subspan(sizeof(Way) + packet.size());
  }
}

KeptTraffic::KeptTraffic(CheckpointNumber first, std::function<uint64_t()> most_bytes)
    : ask_for_limit_(std::move(most_bytes)), committed_(first), whole_from_(first) {}

KeptTraffic::Stretch* KeptTraffic::room_for(ByteView packet, uint64_t bytes) {
  const CheckpointNumber checkpoint =
      committed_ +
      (packet[kMarkOffset] + network::kCheckpointMarks - network::mark_of(committed_)) % network::kCheckpointMarks;
  if (bytes_since_asking_ += bytes; bytes_since_asking_ > kBytesBetweenAskings) {
    bytes_since_asking_ = 0;
    most_bytes_ = ask_for_limit_();
  }
  while (has_all_since(checkpoint) && bytes_ + bytes > most_bytes_) {
    drop_before(whole_from_ + 1);
    spare_blocks_.clear();
  }
  if (!has_all_since(checkpoint)) {
    return nullptr;
  }
  Stretch& stretch = stretches_[checkpoint];
  stretch.bytes += bytes;
  bytes_ += bytes;
  return &stretch;
}

void KeptTraffic::note_sent(ByteView packet, Way way) {
  Stretch* stretch = room_for(packet, sizeof way + packet.size());
  if (stretch == nullptr) {
    return;
  }
  if (stretch->sent.empty() || stretch->sent.back().size() + sizeof way + packet.size() > kBlockBytes) {
    if (spare_blocks_.empty()) {
      spare_blocks_.push_back(fresh_block(!stretch->sent.empty()));
    }
    stretch->sent.emplace_back(std::move(spare_blocks_.back())).clear();
    spare_blocks_.pop_back();
  }
  append(stretch->sent.back(), bytes_of(way));
  append(stretch->sent.back(), packet);
}

void KeptTraffic::note_received(size_t peer, ByteView packet) {
  if (Stretch* stretch = room_for(packet, sizeof(uint64_t))) {
    stretch->received.resize(std::max(stretch->received.size(), peer + 1));
    stretch->received[peer].push_back(fingerprint_of_packet(packet));
  }
}

void KeptTraffic::drop_before(CheckpointNumber checkpoint) {
  whole_from_ = std::max(whole_from_, checkpoint);
  for (; !stretches_.empty() && stretches_.begin()->first < whole_from_; stretches_.erase(stretches_.begin())) {
    Stretch& oldest = stretches_.begin()->second;
    bytes_ -= oldest.bytes;
    std::ranges::move(oldest.sent, std::back_inserter(spare_blocks_));
  }
}

void KeptTraffic::forget_before(CheckpointNumber committed) {
  // So many have been discarded that the marks have gone round. Packets that follow this checkpoint, or already the
  // next, may then lie in older stretches.
  const bool is_confused = committed + 1 >= std::exchange(committed_, committed) + network::kCheckpointMarks;
  spare_blocks_.clear();  // They have gone unused since the last.
  drop_before(is_confused ? committed + 2 : committed);
}

void KeptTraffic::give_up() {
  drop_before(std::numeric_limits<CheckpointNumber>::max());
  spare_blocks_.clear();
}

void KeptTraffic::for_each_sent(CheckpointNumber since, const std::function<void(ByteView, Way)>& visit) const {
  for (auto stretch = stretches_.lower_bound(since); stretch != stretches_.end(); ++stretch) {
    for (const ByteView block : stretch->second.sent) {
      for_each_with_way(block, visit);
    }
  }
}

std::vector<uint64_t> KeptTraffic::received(size_t peer, CheckpointNumber since) const {
  std::vector<uint64_t> all;
  for (auto stretch = stretches_.lower_bound(since); stretch != stretches_.end(); ++stretch) {
    if (peer < stretch->second.received.size()) {
      std::ranges::copy(stretch->second.received[peer], std::back_inserter(all));
    }
  }
  return all;
}

}  // namespace simclock::engine
