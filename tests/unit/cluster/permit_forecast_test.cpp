#include "cluster/agent/permit_forecast.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(PermitForecast, KeepsAheadOfBusyWorkersWithFewPermitsAndWithinTheirLead) {
  constexpr Duration kLook = 4ms;
  constexpr Duration kWindow = 1ms;
  for (const int slowdown : {1, 3, 40}) {
    PermitForecast forecast(kWindow);
    Instant asked = kStart + records::kInterval;
    WallTime now;
    int permits = 0;
    for (Instant clock = kStart + 1ns; clock < kStart + 10s; clock += kLook / slowdown) {
      ASSERT_GT((asked - clock) * slowdown, 30ms);
      if (const auto until = forecast.next(clock, asked, false, now += kLook)) {
        ASSERT_LE(*until + kWindow, clock + records::kInterval);
        asked = *until;
        ++permits;
      }
    }
    EXPECT_LT(permits, 200);
  }
}

TEST(PermitForecast, KeepsAheadOfAClockThatMovesHalfAnIntervalAtATime) {
  PermitForecast forecast(0s);
  Instant asked = kStart + records::kInterval;
  WallTime now;
  for (Instant clock = kStart; clock < kStart + 1s; clock += records::kInterval / 2) {
    ASSERT_GT(asked, clock);
    for (int look = 0; look < 20; ++look) {
      asked = forecast.next(clock, asked, look % 3 == 2, now += 4ms).value_or(asked);
      ASSERT_LE(asked, clock + records::kInterval);
    }
  }
}

TEST(PermitForecast, AsksNothingForWorkersThatAreHeld) {
  PermitForecast forecast(0s);
  EXPECT_FALSE(forecast.next(kStart + 1s, kStart + 1s, false, WallTime{} + 4ms));
}

}  // namespace
}  // namespace simclock::cluster
