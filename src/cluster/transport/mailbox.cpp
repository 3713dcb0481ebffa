#include "cluster/transport/mailbox.h"

#include <atomic>
#include <future>
#include <vector>

namespace simclock::cluster {

void Lane::drain() {
  const auto reached = std::make_shared<std::promise<void>>();
  std::future<void> done = reached->get_future();
  mailbox_.post([reached] { reached->set_value(); });
  done.wait();
}

bool sleep_for(Duration span, const std::stop_token& stop) {
  Mailbox().run_next(span, stop);
  return !stop.stop_requested();
}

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
  for (size_t thread = 1; thread < std::min(count, threads); ++thread) {
    others.emplace_back(take_items, thread);
  }
  take_items(0);
  others.clear();
  if (failure) {
    std::rethrow_exception(failure);
  }
}

}  // namespace simclock::cluster
