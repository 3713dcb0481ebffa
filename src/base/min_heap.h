#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace simclock {

// A binary heap that picks between children without a branch. std::priority_queue mispredicts one at every level,
// which is most of its cost. `Earlier` should compile to a comparison, or branch only on something rare.
template <class T, class Earlier>
class MinHeap {
 public:
  [[nodiscard]] bool empty() const { return items_.empty(); }
  [[nodiscard]] const T& first() const { return items_.front(); }
  // Each comes before those at twice its position and one more, counting from 1.
  [[nodiscard]] const std::vector<T>& items() const { return items_; }

  void push(const T& item) {
    items_.emplace_back();
    rise(items_.size() - 1, item);
  }

  // The last item mostly belongs near the bottom, so the hole sinks all the way before it is tried.
  T pop() {
    const T earliest = items_.front();
    const size_t last = items_.size() - 1;
    size_t hole = 0;
    size_t child = 2;
    for (; child < last; child = 2 * hole + 2) {
      child -= static_cast<size_t>(Earlier{}(items_[child - 1], items_[child]));
      items_[std::exchange(hole, child)] = items_[child];
    }
    if (child == last) {
      items_[std::exchange(hole, child - 1)] = items_[child - 1];
    }
    rise(hole, items_.back());
    items_.pop_back();
    return earliest;
  }

 private:
  void rise(size_t hole, const T item) {
    for (; hole > 0 && Earlier{}(item, items_[(hole - 1) / 2]); hole = (hole - 1) / 2) {
      items_[hole] = items_[(hole - 1) / 2];
    }
    items_[hole] = item;
  }

  std::vector<T> items_;
};

}  // namespace simclock
