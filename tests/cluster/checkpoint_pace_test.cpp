#include "cluster/protocol/checkpoint_pace.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

Duration interval_after(Duration cost, Duration chosen = 0s) {
  CheckpointPace pace(chosen);
  pace.note_cost(cost);
  return pace.interval();
}

TEST(CheckpointPace, WaitsTheUsualTimeForTheFirst) { EXPECT_EQ(CheckpointPace(0s).interval(), 25s); }

TEST(CheckpointPace, TakesCheapOnesOftenForUnderThreePercent) {
  EXPECT_EQ(interval_after(1ms), 5s);
  EXPECT_EQ(interval_after(400ms), 14s);
}

TEST(CheckpointPace, PaysMoreRatherThanWaitLongerThanUsual) { EXPECT_EQ(interval_after(2s), 25s); }

TEST(CheckpointPace, NeverPaysOverATenth) { EXPECT_EQ(interval_after(40s), 400s); }

TEST(CheckpointPace, KeepsToTheUsersChoice) {
  EXPECT_EQ(CheckpointPace(2s).interval(), 2s);
  EXPECT_EQ(interval_after(40s, 2s), 2s);
}

}  // namespace
}  // namespace simclock::cluster
