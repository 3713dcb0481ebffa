#include "guest/kernel/core/clocks.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace simclock::kernel {
namespace {

TEST(Clocks, DriftIsInPartsPerBillion) {
  EXPECT_EQ(Clocks{.drift_ppb = 20'000}.elapsed(kStart + 1000s), 1000s + 20ms);
  EXPECT_EQ(Clocks{.drift_ppb = -20'000}.elapsed(kStart + 1000s), 1000s - 20ms);
}

// A nanosecond early, and a program that waits for a deadline would wait again for ever.
TEST(Clocks, ADeadlineIsTheFirstInstantWithThatReading) {
  Random random(1, "clocks");
  for (int round = 0; round < 10000; ++round) {
    const Clocks clocks{.drift_ppb = static_cast<int64_t>(random.below(1'000'000'000)) - 500'000'000};
    const Duration span{1 + random.below(uint64_t{1} << random.below(58))};
    const Instant instant = clocks.when_elapsed(span);
    ASSERT_GE(clocks.elapsed(instant), span);
    ASSERT_LT(clocks.elapsed(instant - 1ns), span);
  }
}

TEST(Clocks, HugeTimeoutsMeanNever) {
  const Result<Duration> span = to_duration(timespec{INT64_MAX, 999'999'999});
  ASSERT_TRUE(span);
  EXPECT_EQ(Clocks{}.when_elapsed(*span), kNever);
  EXPECT_EQ(Clocks{.drift_ppb = 5}.when_elapsed(*span), kNever);
  EXPECT_TRUE(to_duration(timespec{0, 1'000'000'000}).is(EINVAL));
  EXPECT_TRUE(to_duration(timeval{-1, 0}).is(EINVAL));
}

}  // namespace
}  // namespace simclock::kernel
