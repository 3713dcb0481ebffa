#include "cluster/protocol/stall_judge.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(StallJudge, AHostIsAvoidedFromItsWorkersThirdStallAndForLongerEachTime) {
  StallJudge judge(1s);
  WallTime now;
  for (const Duration avoided_for : {224s, 448s, 672s}) {
    for (const Duration patience : {1s, 2s, 4s}) {
      EXPECT_FALSE(judge.avoids(now));
      EXPECT_EQ(judge.patience(now), patience);
      judge.convict({Stall::Part::kWorker, "worker 0", patience}, now += patience);
    }
    now += avoided_for;
    EXPECT_TRUE(judge.avoids(now - 1s));
  }
}

}  // namespace
}  // namespace simclock::cluster
