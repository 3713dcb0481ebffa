#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <vector>

#include "base/hash.h"
#include "base/min_heap.h"
#include "network/transit.h"

namespace simclock::network {

// A packet that is due at one of a worker's ports.
struct PortEvent {
  Instant due;
  Transit* packet = nullptr;
  uint32_t local = 0;
  PortId came_from = 0;         // The packet's, so that ties are settled without a visit to it.
  uint32_t bytes_to_fetch = 0;  // Of the packet, shortly before its turn.
};

// Written so that the only branch is one that is hardly ever taken.
inline bool precedes(const PortEvent& a, const PortEvent& b) {
  if (((to_ns(a.due) ^ to_ns(b.due)) | (a.came_from ^ b.came_from)) == 0) [[unlikely]] {
    return a.packet->tie_order() < b.packet->tie_order();
  }
  const auto key = [](const PortEvent& event) { return __int128{to_ns(event.due)} << 64 | event.came_from; };
  return key(a) < key(b);
}

// Events in order of time, and then of Transit::tie_order.
//
// A few are a heap. In a crowd an event is only added to the pile for its period, and each pile is sorted
// when its turn comes. So the cost of an event does not grow with the crowd, and its packet can be fetched in time.
// The length of the periods follows the traffic, so that a pile has about a hundred events.
class EventQueue {
 public:
  static constexpr size_t kCrowd = 400;

  [[nodiscard]] Instant next_due() const { return std::min(next_ready(), first_piled_); }
  // Events are then so close that their ports stay in the cache.
  [[nodiscard]] bool is_dense() const { return size_ > kCrowd && period_bits_ <= kDenseBits; }
  [[nodiscard]] size_t heap_size() const { return heap_.items().size(); }
  [[nodiscard]] size_t pile_count() const { return piles_.size(); }

  template <class Visit>
  void for_each(Visit visit) const {
    std::ranges::for_each(heap_.items(), visit);
    std::ranges::for_each(sorted_, visit);
    for (const auto& [period, pile] : piles_) {
      std::ranges::for_each(pile.events, visit);
    }
  }

  void push(const PortEvent& event) { ++size_ > kCrowd ? push_into_crowd(event) : heap_.push(event); }
  const PortEvent& first() { return is_first_sorted() ? sorted_.back() : heap_.first(); }
  PortEvent pop();

 private:
  static constexpr int kDenseBits = 15;
  static constexpr size_t kFetchedAhead = 16;

  struct Pile {
    std::vector<PortEvent> events;
    Instant first_due = kNever;
  };

  struct PeriodHash {
    size_t operator()(int64_t period) const { return mix64(period); }
  };

  [[nodiscard]] int64_t period_of(const PortEvent& event) const { return to_ns(event.due) >> period_bits_; }
  static bool is_earlier(const int64_t& period, const int64_t& other) { return period < other; }

  [[nodiscard]] Instant next_ready() const {
    return std::min(heap_.empty() ? kNever : heap_.first().due, sorted_.empty() ? kNever : sorted_.back().due);
  }
  bool is_first_sorted() {
    if (first_piled_ <= next_ready()) {
      sort_first_pile();
    }
    return !sorted_.empty() && (heap_.empty() || precedes(sorted_.back(), heap_.first()));
  }
  void push_into_crowd(const PortEvent& event);
  void pile_up(const PortEvent& event);
  void sort_first_pile();
  void review_period();
  void set_period(int bits);
  void sort_latest_first(std::vector<PortEvent>& events);

  MinHeap<PortEvent, precedes> heap_;
  size_t size_ = 0;
  Instant first_piled_ = kNever;
  std::vector<PortEvent> sorted_;  // What is left of one pile, the latest first.
  int64_t sorted_period_ = INT64_MIN;
  int period_bits_ = 12;
  size_t piles_sorted_ = 0;  // These two are since the last review.
  size_t events_sorted_ = 0;
  tsl::robin_map<int64_t, Pile, PeriodHash> piles_;  // By period.
  MinHeap<int64_t, is_earlier> periods_;
  std::vector<std::vector<PortEvent>> spare_lists_;
  std::vector<PortEvent> half_sorted_;
};

}  // namespace simclock::network
