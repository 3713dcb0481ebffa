#include "engine/worker/event_queue.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/prefetch.h"

namespace simclock::engine {

PortEvent EventQueue::pop() {
  const PortEvent first = heap_.first();
  --size_;
  if (first.follower == kNobody || !promote_follower_of(first)) {
    heap_.pop();
  }
  return first;
}

// As in patience sorting, it joins the line whose end is closest before it. That makes the fewest lines.
void EventQueue::line_up(PortEvent event) {
  event.follower = take_place();
  const auto end = std::ranges::upper_bound(ends_, event.due, std::greater{}, &LineEnd::due);
  if (end == ends_.end()) {
    ends_.push_back({event.due, event.follower});
    heap_.push(event);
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
  heap_.replace_first(next);
  return true;
}

}  // namespace simclock::engine
