#include "cluster/protocol/stall_judge.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(StallJudge, AHostIsAvoidedFromItsWorkersThirdStallAndForLongerEachTime) {
  StallJudge judge(1s);
  WallTime now;
  for (const Duration avoided_for : {224s, 448s, 672s}) {
    for (const Duration patience : {1s, 2s, 4s}) {
      EXPECT_FALSE(judge.avoids(0, now));
      EXPECT_EQ(judge.patience_with(0, now), patience);
      judge.convict(0, {Stall::Part::kWorker, "worker 0", patience}, now += patience);
    }
    now += avoided_for;
    EXPECT_TRUE(judge.avoids(0, now - 1s));
    EXPECT_FALSE(judge.avoids(1, now - 1s));
  }
}

}  // namespace
}  // namespace simclock::cluster
