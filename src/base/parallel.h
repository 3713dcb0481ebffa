#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

namespace simclock {

inline size_t core_count() { return std::max(std::thread::hardware_concurrency(), 1U); }

// Calls `work(index)` for each index below `count`, on up to `threads` threads. One of them is the caller's.
template <class Work>
void in_parallel(size_t count, size_t threads, Work work) {
  std::atomic<size_t> next = 0;
  const auto take_work = [&] {
    for (size_t index = next++; index < count; index = next++) {
      work(index);
    }
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min({count, threads, core_count()})) {
    helpers.push_back(std::async(std::launch::async, take_work));
  }
  take_work();
  for (auto& helper : helpers) {
    helper.get();
  }
}

}  // namespace simclock
