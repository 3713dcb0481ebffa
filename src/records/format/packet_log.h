#pragma once

// Where a worker's packets wait to be encoded. Between two packets the guests push everything of ours out of the cache,
// so the hot path only appends here, to lines that it fetched ahead. The rest is done in bulk, a guest at a time.

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "records/format/header_model.h"
#include "records/format/packet_coding.h"
#include "records/format/packet_event.h"

namespace simclock::records {

class PacketLog {
 public:
  struct alignas(64) Entry {
    PacketEvent event;
    uint64_t bytes_hash;
    uint32_t tail_at;
    uint16_t tail_size;  // What is kept beyond the head.
    uint8_t header_length;
    Head head;
  };
  static_assert(sizeof(Entry) == 128);

  // Some of one guest's packets, in order.
  using Run = std::span<const Entry* const>;

  PacketLog(size_t guests, bool keep_payloads);

  [[nodiscard]] bool full() const { return entries_.size() == capacity_ || tails_.size() > kMostTailBytes; }
  void add(uint32_t local, const PacketEvent& event, ByteView packet);
  [[nodiscard]] ByteView tail_of(const Entry& entry) const {
    return ByteView(tails_).subspan(entry.tail_at, entry.tail_size);
  }

  [[nodiscard]] bool is_filling_up() const {
    return 2 * entries_.size() > capacity_ || 2 * tails_.size() > kMostTailBytes;
  }

  // Calls take(local, run) for the next run, of at most `longest` packets. The log must not be empty.
  template <class Take>
  void take_run(size_t longest, Take take) {
    if (sorted_.empty()) {
      sort_by_guest();
    }
    const uint32_t local = locals_[sorted_[taken_] - entries_.data()];
    const Run run = Run(sorted_).subspan(taken_, std::min(longest, ends_[local] - taken_));
    for (const Entry* entry : run) {
      prefetch(*entry);
    }
    take(local, run);
    taken_ += run.size();
    if (taken_ == sorted_.size()) {
      forget_sorted();
    }
  }

  template <class Take>
  void drain(Take take) {
    while (!entries_.empty()) {
      take_run(kLongestRun, take);
    }
  }

 private:
  static constexpr size_t kMostTailBytes = 4 << 20;

  void sort_by_guest();
  void forget_sorted();

  bool keep_payloads_;
  size_t capacity_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> locals_;  // Apart, so that sorting does not fetch the entries.
  Bytes tails_;
  std::vector<const Entry*> sorted_;  // The first entries, while they are being taken.
  std::vector<size_t> ends_;          // Of each guest's part of `sorted_`.
  size_t taken_ = 0;                  // Of `sorted_`.
  size_t sorted_tail_bytes_ = 0;
};

}  // namespace simclock::records
