#pragma once

#include <vector>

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
  uint32_t follower = 0;          // For the queue's own use.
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
// A few are a heap. But thousands come over a few links, each in order, so in a crowd an event lines up behind an
// earlier one if it can, and only the heads of the lines are in the heap.
class EventQueue {
 public:
  static constexpr size_t kCrowd = 400;

  [[nodiscard]] Instant next_due() const { return heap_.empty() ? kNever : heap_.first().due; }
  [[nodiscard]] bool is_crowded() const { return size_ > kCrowd; }
  [[nodiscard]] size_t line_count() const { return heap_.items().size(); }
  [[nodiscard]] const PortEvent& first() const { return heap_.first(); }

  template <class Visit>
  void for_each(Visit visit) const {
    for (const PortEvent& head : heap_.items()) {
      for (const PortEvent* event = &head; event->packet != nullptr; event = &followers_[event->follower]) {
        visit(*event);
      }
    }
  }

  void push(const PortEvent& event) {
    ++size_;
    is_crowded() ? line_up(event) : heap_.push(event);
  }
  PortEvent pop();

 private:
  static constexpr uint32_t kNobody = 0;

  // When the last event of a line is due, and the empty place behind it.
  struct LineEnd {
    Instant due;
    uint32_t place;
  };

  void line_up(PortEvent event);
  uint32_t take_place();
  // False if the line has run out.
  bool promote_follower_of(const PortEvent& first);

  MinHeap<PortEvent, precedes> heap_;
  size_t size_ = 0;
  std::vector<LineEnd> ends_;  // The latest first.
  std::vector<PortEvent> followers_ = std::vector<PortEvent>(kNobody + 1);
  std::vector<uint32_t> spare_places_;
};

}  // namespace simclock::engine
