#include "cluster/protocol/roster.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(Roster, TrustsAFlappingHostLaterEachTimeUntilItHasLongBeenWell) {
  Roster roster(5s);
  WallTime now;
  const auto restart = [&] {
    roster.disconnect(0, now);
    roster.connect(0, 0, now += 1s);
  };
  for (int count = 0; count < 6; ++count) {
    restart();
  }
  EXPECT_TRUE(roster.trusted(now).empty());
  now += 10min;
  restart();
  EXPECT_EQ(roster.trusted(now), Hosts{0});
}

}  // namespace
}  // namespace simclock::cluster
