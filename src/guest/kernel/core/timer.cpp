#include "guest/kernel/core/timer.h"

#include <algorithm>
#include <utility>

namespace simclock::kernel {
namespace {

// A wide heap is shallow, so an entry moves through few cache lines.
constexpr size_t kArity = 4;

}  // namespace

void Timer::set(Instant deadline) {
  if (deadline >= kNever) {
    cancel();
    return;
  }
  if (deadline_ == kNever) {
    handle_ = queue_.add();
  }
  deadline_ = deadline;
  queue_.settle(queue_.positions_[handle_], {deadline, queue_.next_order_++, this, handle_});
}

void Timer::remove() {
  deadline_ = kNever;
  queue_.remove(handle_);
}

void TimerQueue::fire_next() {
  Timer& timer = *heap_.front().timer;
  timer.remove();
  timer.on_expiry();
}

void TimerQueue::retime(const DeadlineMover& moved) {
  std::vector<Entry> entries = heap_;
  std::sort(entries.begin(), entries.end());
  for (const Entry& entry : entries) {
    entry.timer->set(moved(entry.deadline, entry.timer->base_));
    entry.timer->on_retime(moved);
  }
}

void TimerQueue::trace_footprint(Footprint& footprint) const {
  if (!heap_.empty()) {
    // The top of the heap, its first timer, and the end where timers join.
    footprint.add(heap_.data(), (1 + kArity) * sizeof(Entry));
    footprint.add(*heap_.front().timer);
    footprint.add(&heap_.back(), 2 * sizeof(Entry));
    footprint.add(&positions_[heap_.front().handle], sizeof(uint32_t));
  }
}

uint32_t TimerQueue::add() {
  if (free_handle_ == kNoHandle) {
    free_handle_ = positions_.size();
    positions_.push_back(kNoHandle);
  }
  const uint32_t handle = free_handle_;
  free_handle_ = std::exchange(positions_[handle], heap_.size());
  heap_.emplace_back();
  return handle;
}

void TimerQueue::remove(uint32_t handle) {
  const size_t position = std::exchange(positions_[handle], free_handle_);
  free_handle_ = handle;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (position < heap_.size()) {
    settle(position, last);
  } else if (heap_.empty()) {
    next_deadline_ = kNever;
  }
}

void TimerQueue::settle(size_t position, const Entry& entry) {
  while (position > 0 && entry < heap_[(position - 1) / kArity]) {
    const size_t parent = (position - 1) / kArity;
    place(position, heap_[parent]);
    position = parent;
  }
  for (size_t first = position * kArity + 1; first < heap_.size(); first = position * kArity + 1) {
    const auto least = std::min_element(heap_.begin() + first, heap_.begin() + std::min(first + kArity, heap_.size()));
    if (entry < *least) {
      break;
    }
    place(position, *least);
    position = least - heap_.begin();
  }
  place(position, entry);
  next_deadline_ = heap_.front().deadline;
}

void TimerQueue::place(size_t position, const Entry& entry) {
  heap_[position] = entry;
  positions_[entry.handle] = position;
}

}  // namespace simclock::kernel
