#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <vector>

#include "base/hash.h"
#include "base/min_heap.h"
#include "network/transit.h"

namespace simclock::engine {

// A packet that is due at one of a worker's ports.
struct PortEvent {
  Instant due;
  network::Transit* packet = nullptr;
  uint32_t local = 0;
  network::PortId came_from = 0;  // The packet's, so that ties are settled without a visit to it.
  uint32_t bytes_to_fetch = 0;    // Of the packet, shortly before its turn.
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
// A few are a heap. In a crowd an event is only added to the pile for its few microseconds, and each pile is sorted
// when its turn comes. So the cost of an event does not grow with the crowd, and its packet can be fetched in time.
class EventQueue {
 public:
  static constexpr size_t kCrowd = 400;

  [[nodiscard]] Instant next_due() const { return std::min(next_ready(), first_piled_); }
  // It then fetches packets ahead by itself.
  [[nodiscard]] bool is_dense() const { return !sorted_.empty() && last_pile_size_ > kFetchedAhead; }
  [[nodiscard]] size_t heap_size() const { return heap_.items().size(); }

  template <class Visit>
  void for_each(Visit visit) const {
    std::ranges::for_each(heap_.items(), visit);
    std::ranges::for_each(sorted_, visit);
    for (const auto& [period, pile] : piles_) {
      std::ranges::for_each(pile.events, visit);
    }
  }

  void push(const PortEvent& event) {
    ++size_ > kCrowd&& period_of(event) != sorted_period_ ? pile_up(event) : heap_.push(event);
  }
  const PortEvent& first() { return is_first_sorted() ? sorted_.back() : heap_.first(); }
  PortEvent pop();

 private:
  static constexpr int kPeriodBits = 12;
  static constexpr size_t kFetchedAhead = 8;

  struct Pile {
    std::vector<PortEvent> events;
    Instant first_due = kNever;
  };

  struct PeriodHash {
    size_t operator()(int64_t period) const { return mix64(period); }
  };

  static int64_t period_of(const PortEvent& event) { return to_ns(event.due) >> kPeriodBits; }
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
  void pile_up(const PortEvent& event);
  void sort_first_pile();
  void sort_latest_first(std::vector<PortEvent>& events);

  MinHeap<PortEvent, precedes> heap_;
  size_t size_ = 0;
  Instant first_piled_ = kNever;
  std::vector<PortEvent> sorted_;  // What is left of one pile, the latest first.
  int64_t sorted_period_ = INT64_MIN;
  size_t last_pile_size_ = 0;
  tsl::robin_map<int64_t, Pile, PeriodHash> piles_;  // By period.
  MinHeap<int64_t, is_earlier> periods_;
  std::vector<std::vector<PortEvent>> spare_lists_;
  std::vector<PortEvent> half_sorted_;
};

}  // namespace simclock::engine
