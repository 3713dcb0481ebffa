#include "guest/devices/stall_times.h"

#include <gtest/gtest.h>

#include <array>

#include "guest/devices/disk_queue.h"

namespace simclock::devices {
namespace {

constexpr scenario::DiskStalls kStalls{2ms, 9ms, 100us, 1500us};

TEST(StallTimes, WorkThatEndsThenHasHadJustItsTime) {
  Random random(1, "work");
  const StallTimes stalls(kStalls, kStart, Random(1, "stalls"));
  for (int round = 0; round < 1000; ++round) {
    const Instant begins = kStart + Duration{random.below(50'000'000)};
    const Duration work{random.below(30'000'000)};
    const Instant ends = stalls.end_of(begins, work);
    ASSERT_EQ(stalls.work_between(begins, ends), work);
    ASSERT_EQ(stalls.end_of(stalls.end_of(begins, work / 3), work - work / 3), ends);
  }
}

TEST(StallTimes, AFixedPeriodLosesItsShare) {
  const StallTimes stalls({10ms, 10ms, 4ms, 4ms}, kStart, Random(1, "stalls"));
  EXPECT_EQ(stalls.work_between(kStart + 1s, kStart + 2s), 600ms);
}

TEST(StallTimes, AChangeOfBandwidthKeepsWhatIsLeftOfASeekAndTheStallsToCome) {
  const scenario::Disk slow{.bandwidth = {8'000'000}, .seek = 8ms, .stalls = kStalls};
  scenario::Disk quick = slow;
  quick.bandwidth = {80'000'000};
  DiskQueue changed(slow, Random(1, "disk"));
  DiskQueue quick_all_along(quick, Random(1, "disk"));
  const std::array given{changed.transfer(kStart, 100'000), changed.transfer(kStart, 50'000)};
  const Retiming retiming = changed.change(kStart + 3ms, quick);
  EXPECT_EQ(retiming(given[0]), quick_all_along.transfer(kStart, 100'000));
  EXPECT_EQ(retiming(given[1]), quick_all_along.transfer(kStart, 50'000));
}

}  // namespace
}  // namespace simclock::devices
