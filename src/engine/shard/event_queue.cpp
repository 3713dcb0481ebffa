#include "engine/shard/event_queue.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/prefetch.h"

namespace simclock::engine {

PortEvent EventQueue::pop() {
  const PortEvent first = heap_.front();
  --size_;
  if (first.follower == kNobody || !promote_follower_of(first)) {
    const PortEvent last = heap_.back();
    heap_.pop_back();
    if (!heap_.empty()) {
      replace_first(last);
    }
  }
  return first;
}

void EventQueue::add_head(const PortEvent& event) {
  heap_.emplace_back();
  rise(heap_.size() - 1, event);
}

// The hole sinks to a leaf with no branch to mispredict, and the event seldom rises far from there.
void EventQueue::replace_first(const PortEvent& event) {
  const std::span heap(heap_);
  size_t hole = 0;
  for (size_t child = 1; child < heap.size(); child = 2 * hole + 1) {
    prefetch(heap.data() + 4 * child + 3, 8 * sizeof(PortEvent));  // Two levels further down.
    child += static_cast<size_t>(child + 1 < heap.size() && precedes(heap[child + 1], heap[child]));
    heap[std::exchange(hole, child)] = heap[child];
  }
  rise(hole, event);
}

inline void EventQueue::rise(size_t hole, const PortEvent& event) {
  for (; hole > 0 && precedes(event, heap_[(hole - 1) / 2]); hole = (hole - 1) / 2) {
    heap_[hole] = heap_[(hole - 1) / 2];
  }
  heap_[hole] = event;
}

// As in patience sorting, it joins the line whose end is closest before it. That makes the fewest lines.
void EventQueue::line_up(PortEvent event) {
  event.follower = take_place();
  const auto end = std::ranges::upper_bound(ends_, event.due, std::greater{}, &LineEnd::due);
  if (end == ends_.end()) {
    ends_.push_back({event.due, event.follower});
    add_head(event);
  } else {
    followers_[end->place] = event;
    *end = {event.due, event.follower};
  }
}

uint32_t EventQueue::take_place() {
  if (spare_places_.empty()) {
    followers_.emplace_back();
    return followers_.size() - 1;
  }
  const uint32_t place = spare_places_.back();
  spare_places_.pop_back();
  return place;
}

bool EventQueue::promote_follower_of(const PortEvent& first) {
  const PortEvent next = std::exchange(followers_[first.follower], {});
  spare_places_.push_back(first.follower);
  if (next.packet == nullptr) {
    // Lines that end at the same instant are closed with this one, which does them no harm.
    while (!ends_.empty() && ends_.back().due <= first.due) {
      ends_.pop_back();
    }
    return false;
  }
  prefetch(followers_[next.follower]);
  prefetch(next.packet, next.bytes_to_fetch);
  replace_first(next);
  return true;
}

}  // namespace simclock::engine
