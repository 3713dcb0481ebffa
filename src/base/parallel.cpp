#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <system_error>
#include <thread>
#include <vector>

#include "base/progress.h"

namespace simclock {

size_t core_count() { return std::max(std::thread::hardware_concurrency(), 1U); }

void in_parallel(size_t count, size_t threads, const std::function<void(size_t item, size_t thread)>& work) {
  std::atomic<size_t> next = 0;
  std::atomic_flag failed;
  std::exception_ptr failure;
  const auto take_items = [&](size_t thread) {
    try {
      for (size_t item = next++; item < count && !failed.test(); item = next++) {
        work(item, thread);
      }
    } catch (...) {
      if (!failed.test_and_set()) {
        failure = std::current_exception();
      }
    }
  };
  std::vector<std::jthread> others;
  try {
    for (size_t thread = 1; thread < std::min(count, threads); ++thread) {
      others.emplace_back([&, thread, on_step = ProgressWatch::current()] {
        const ProgressWatch watch(on_step);
        take_items(thread);
      });
    }
  } catch (const std::system_error&) {
    // No more threads are to be had, so those that there are do it all.
  }
  take_items(0);
  others.clear();
  if (failure) {
    std::rethrow_exception(failure);
  }
}

void side_by_side(const std::vector<std::function<void()>>& tasks) {
  in_parallel(tasks.size(), tasks.size(), [&](size_t task, size_t) { tasks[task](); });
}

void compute_in_parallel(size_t count, size_t threads, const std::function<void(size_t item)>& work) {
  in_parallel(count, std::min(threads, core_count()), [&](size_t item, size_t) { work(item); });
}

}  // namespace simclock
