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
  if (queue_.brief_.timer == this) {
    remove();
  }
  if (deadline_ == kNever) {
    handle_ = queue_.add();
  }
  deadline_ = deadline;
  queue_.settle(queue_.positions_[handle_], {deadline, queue_.next_order_++, this, handle_, extent_});
  queue_.update_next_deadline();
}

void Timer::set_briefly(Instant deadline) {
  cancel();
  if (queue_.brief_.timer != nullptr || deadline >= kNever) {
    set(deadline);
    return;
  }
  deadline_ = deadline;
  queue_.brief_ = {deadline, queue_.next_order_++, this, TimerQueue::kNoHandle, extent_};
  queue_.next_deadline_ = std::min(queue_.next_deadline_, deadline);
}

void Timer::remove() {
  deadline_ = kNever;
  if (queue_.brief_.timer == this) {
    queue_.brief_ = {kNever};
  } else {
    queue_.remove(handle_);
  }
  queue_.update_next_deadline();
}

void TimerQueue::update_next_deadline() { next_deadline_ = first().deadline; }

void TimerQueue::fire_next() {
  Timer& timer = *first().timer;
  timer.remove();
  timer.on_expiry();
}

void TimerQueue::trace_footprint(Footprint& footprint) const {
  if (!heap_.empty()) {
    // The top of the heap, and the end where timers join.
    footprint.add(heap_.data(), (1 + kArity) * sizeof(Entry));
    footprint.add(&heap_.back(), 2 * sizeof(Entry));
    footprint.add(&positions_[heap_.front().handle], sizeof(uint32_t));
  }
}

ByteView TimerQueue::owner_of_first() const {
  const Entry& entry = first();
  return {reinterpret_cast<const uint8_t*>(entry.timer) - entry.extent.before, entry.extent.size};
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
}

void TimerQueue::place(size_t position, const Entry& entry) {
  heap_[position] = entry;
  positions_[entry.handle] = position;
}

}  // namespace simclock::kernel
