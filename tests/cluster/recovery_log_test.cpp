#include "cluster/protocol/recovery_log.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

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
