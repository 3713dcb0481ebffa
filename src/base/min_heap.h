#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

namespace simclock {

// A binary heap that picks between children without a branch, where std::priority_queue mispredicts one at every
// level. `earlier` should compile to a comparison, or branch only on something rare.
//
// The order in which equal items come out decides the order of the guests, and so their addresses: it must not change.
template <class T, bool (*earlier)(const T&, const T&)>
class MinHeap {
 public:
  [[nodiscard]] bool empty() const { return items_.empty(); }
  [[nodiscard]] const T& first() const { return items_.front(); }
  // In no order.
  [[nodiscard]] std::span<const T> items() const { return items_; }

  void push(const T& item) {
    items_.emplace_back();
    rise(items_.size() - 1, item);
  }

  T pop() {
    const T earliest = items_.front();
    const T last = items_.back();
    items_.pop_back();
    if (!items_.empty()) {
      replace_first(last);
    }
    return earliest;
  }

  // The hole sinks to a leaf, and the item seldom rises far from there.
  void replace_first(const T& item) {
    const std::span<T> heap(items_);
    size_t hole = 0;
    for (size_t child = 1; child < heap.size(); child = 2 * hole + 1) {
      child += static_cast<size_t>(child + 1 < heap.size() && !earlier(heap[child], heap[child + 1]));
      heap[std::exchange(hole, child)] = heap[child];
    }
    rise(hole, item);
  }

 private:
  void rise(size_t hole, const T& item) {
    for (; hole > 0 && earlier(item, items_[(hole - 1) / 2]); hole = (hole - 1) / 2) {
      items_[hole] = items_[(hole - 1) / 2];
    }
    items_[hole] = item;
  }

  std::vector<T> items_;
};

}  // namespace simclock
