#include "cluster/protocol/recovery_log.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(RecoveryLog, ACutCostsTheTimeFromTheClocksStoppingUntilItIsBack) {
  RecoveryLog log;
  EXPECT_FALSE(log.clock_moved_at());
  log.reached(kStart + 3s, WallTime{10s});
  log.reached(kStart + 3s, WallTime{15s});
  log.fault("host1", "cut off", log.clock_moved_at().value());
  log.resumed_from(kStart + 1s);
  log.reached(kStart + 2s, WallTime{16s});
  log.reached(kStart + 3s, WallTime{17s});
  log.reached(kStart + 4s, WallTime{18s});
  ASSERT_EQ(log.entries().size(), 1U);
  EXPECT_EQ(log.entries()[0].wall, 7s);
}

TEST(RecoveryLogs, NameOnlyThoseThatStayOut) {
  RecoveryLog log;
  log.fault("host1", "a cut", {});
  log.note_members({0, 1, 2, 3}, {0, 2, 3});
  log.note_members({0, 2, 3}, {1, 2, 3});
  log.note_members({1, 2, 3}, {0, 2});
  log.resumed_from(kStart);
  EXPECT_EQ(log.entries().at(0).lost, "host1, host3");
}

}  // namespace
}  // namespace simclock::cluster
