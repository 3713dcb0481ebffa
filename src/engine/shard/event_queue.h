#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "network/transit.h"

namespace simclock::engine {

// A packet that is due at one of a shard's ports.
struct PortEvent {
  Instant due;
  network::Transit* packet;
  uint32_t local;
  network::PortId came_from;  // The packet's, so that ties are settled without a visit to it.
};

// Events in order of time, and then of Transit::tie_order.
class EventQueue {
 public:
  [[nodiscard]] Instant next_due() const { return heap_.empty() ? kNever : heap_.front().due; }
  // In no order, but that nearly all of the earliest come first.
  [[nodiscard]] std::span<const PortEvent> events() const { return heap_; }

  void push(const PortEvent& event) {
    heap_.push_back(event);
    rise(heap_.size() - 1, event);
  }

  // The hole sinks to a leaf with no branch to mispredict. The last event, which fills it, seldom rises far.
  PortEvent pop() {
    const PortEvent first = heap_.front();
    const PortEvent last = heap_.back();
    const size_t size = heap_.size() - 1;
    size_t hole = 0;
    for (size_t child = 1; child < size; child = 2 * hole + 1) {
      child += static_cast<size_t>(precedes(heap_[child + 1], heap_[child]));
      if (child == size) {
        break;
      }
      heap_[hole] = heap_[child];
      hole = child;
    }
    rise(hole, last);
    heap_.pop_back();
    return first;
  }

 private:
  static bool precedes(const PortEvent& a, const PortEvent& b) {
    const auto key = [](const PortEvent& event) { return static_cast<__int128>(to_ns(event.due)) << 64 | event.came_from; };
    if (((to_ns(a.due) ^ to_ns(b.due)) | (a.came_from ^ b.came_from)) == 0) [[unlikely]] {
      return a.packet->tie_order() < b.packet->tie_order();
    }
    return key(a) < key(b);
  }

  void rise(size_t hole, const PortEvent& event) {
    for (; hole > 0 && precedes(event, heap_[(hole - 1) / 2]); hole = (hole - 1) / 2) {
      heap_[hole] = heap_[(hole - 1) / 2];
    }
    heap_[hole] = event;
  }

  std::vector<PortEvent> heap_;
};

}  // namespace simclock::engine
