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
      if (const auto until = forecast.next(clock, asked, now += kLook)) {
        ASSERT_LE(*until + kWindow, clock + records::kInterval);
        asked = *until;
        ++permits;
      }
    }
    EXPECT_LT(permits, 200);
  }
}

TEST(PermitForecast, AsksNothingForWorkersThatAreHeld) {
  PermitForecast forecast(0s);
  EXPECT_FALSE(forecast.next(kStart + 1s, kStart + 1s, WallTime{} + 4ms));
}

}  // namespace
}  // namespace simclock::cluster
