#include "guest/kernel/core/timer.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/random.h"

namespace simclock::kernel {
namespace {

struct NumberedTimer final : Timer {
  NumberedTimer(TimerQueue& queue, int own_number, std::vector<int>& log)
      : Timer(queue), number(own_number), fired(log) {}
  void on_expiry() override { fired.push_back(number); }
  int number;
  std::vector<int>& fired;
};

TEST(Timers, DestroyingOneCancelsIt) {
  TimerQueue queue;
  std::vector<int> fired;
  {
    NumberedTimer timer(queue, 0, fired);
    timer.set(at_ns(5));
    EXPECT_EQ(queue.next_deadline(), at_ns(5));
  }
  EXPECT_EQ(queue.next_deadline(), kNever);
}

TEST(Timers, FireByDeadlineAndThenInTheOrderSet) {
  constexpr int kTimers = 200;
  TimerQueue queue;
  std::vector<int> fired;
  std::deque<NumberedTimer> timers;
  for (int number = 0; number < kTimers; ++number) {
    timers.emplace_back(queue, number, fired);
  }
  std::multimap<Instant, int> model;
  Random random(1, "timers");
  for (int round = 0; round < 20000; ++round) {
    const int number = static_cast<int>(random.below(kTimers));
    const Instant deadline = random.chance(0.2) ? kNever : at_ns(static_cast<int64_t>(random.below(30)));
    timers[number].set(deadline);
    std::erase_if(model, [&](const auto& entry) { return entry.second == number; });
    if (deadline != kNever) {
      model.emplace(deadline, number);
    }
    ASSERT_EQ(queue.next_deadline(), model.empty() ? kNever : model.begin()->first);
    if (!model.empty() && random.chance(0.3)) {
      queue.fire_next();
      ASSERT_EQ(fired.back(), model.begin()->second);
      model.erase(model.begin());
    }
  }
}

}  // namespace
}  // namespace simclock::kernel
