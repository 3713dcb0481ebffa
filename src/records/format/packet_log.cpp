#include "records/format/packet_log.h"

#include <numeric>

#include "base/hash.h"

namespace simclock::records {
namespace {

// Room for a busy interval: all workers close one together, but a worker that drains midway holds up the rest,
// unless it has the time to spare.
constexpr size_t kEntriesPerGuest = 512;
constexpr size_t kLeastEntries = 1024;
constexpr size_t kEntriesAhead = 4;

}  // namespace

PacketLog::PacketLog(size_t guests, bool keep_payloads)
    : keep_payloads_(keep_payloads), capacity_(std::max(guests * kEntriesPerGuest, kLeastEntries)), ends_(guests) {
  entries_.reserve(capacity_ + kEntriesAhead);
  locals_.reserve(capacity_ + kEntriesAhead);
}

void PacketLog::add(uint32_t local, const PacketEvent& event, ByteView packet) {
  prefetch(entries_.data() + entries_.size() + kEntriesAhead, sizeof(Entry));
  __builtin_prefetch(locals_.data() + locals_.size() + kEntriesAhead);
  const uint64_t hash = long_hash64(packet);
  const size_t length = header_length(packet);
  const size_t in_head = std::min(length, kHeadBytes);
  const ByteView tail = packet.first(keep_payloads_ ? packet.size() : length).subspan(in_head);
  Entry& entry = entries_.emplace_back();
  entry.event = event;
  entry.bytes_hash = hash;
  entry.header_length = length;
  std::copy_n(packet.begin(), in_head, entry.head.begin());
  if (!tail.empty()) {
    entry.tail_at = tails_.size();
    entry.tail_size = tail.size();
    append(tails_, tail);
  }
  locals_.push_back(local);
}

void PacketLog::sort_by_guest() {
  std::ranges::fill(ends_, 0);
  for (const uint32_t local : locals_) {
    ++ends_[local];
  }
  std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), size_t{0});
  sorted_.resize(entries_.size());
  for (size_t at = 0; at < entries_.size(); ++at) {
    sorted_[ends_[locals_[at]]++] = &entries_[at];
  }
  sorted_tail_bytes_ = tails_.size();
}

void PacketLog::forget_sorted() {
  entries_.erase(entries_.begin(), entries_.begin() + std::ssize(sorted_));
  locals_.erase(locals_.begin(), locals_.begin() + std::ssize(sorted_));
  tails_.erase(tails_.begin(), tails_.begin() + static_cast<ptrdiff_t>(sorted_tail_bytes_));
  for (Entry& entry : entries_) {
    entry.tail_at -= entry.tail_size > 0 ? sorted_tail_bytes_ : 0;
  }
  sorted_.clear();
  taken_ = 0;
}

}  // namespace simclock::records
