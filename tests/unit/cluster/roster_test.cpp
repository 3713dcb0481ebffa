#include "cluster/protocol/roster.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(Roster, TrustsAFlappingHostLaterEachTimeUntilItHasLongBeenWell) {
  Roster roster(5s);
  WallTime now;
  const auto restart = [&] {
    roster.disconnect(0, true, now);
    roster.connect(0, 0, now += 1s);
  };
  for (int count = 0; count < 6; ++count) {
    restart();
  }
  EXPECT_GT(roster.of(0).trusted_from, now);
  now += 10min;
  restart();
  EXPECT_LE(roster.of(0).trusted_from, now);
}

}  // namespace
}  // namespace simclock::cluster
