#include "cluster/protocol/checkpoint_pace.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

Duration interval_after(Duration cost, Duration chosen = 0s) {
  CheckpointPace pace(chosen);
  pace.note_cost({cost});
  pace.note_cost({cost});
  return pace.interval();
}

TEST(CheckpointPace, WaitsTheUsualTimeForTheFirst) { EXPECT_EQ(CheckpointPace(0s).first_interval(false), 4s); }

TEST(CheckpointPace, TakesOneSoonAfterARestore) { EXPECT_EQ(CheckpointPace(0s).first_interval(true), 1s); }

TEST(CheckpointPace, TakesCheapOnesOftenForOnePercent) {
  EXPECT_EQ(interval_after(1ms), 1s);
  EXPECT_EQ(interval_after(30ms), 3s);
}

TEST(CheckpointPace, PaysMoreRatherThanWaitLongerThanUsual) { EXPECT_EQ(interval_after(150ms), 4s); }

TEST(CheckpointPace, NeverPaysOverASixteenth) { EXPECT_EQ(interval_after(40s), 640s); }

TEST(CheckpointPace, IsPutOffByOneDearOneOnlySoFar) {
  CheckpointPace pace(0s);
  pace.note_cost({300ms});
  EXPECT_EQ(pace.interval(), 4800ms);
  pace.note_cost({20ms});
  EXPECT_EQ(pace.interval(), 2s);
  pace.note_cost({8s});
  EXPECT_EQ(pace.interval(), 8s);
}

TEST(CheckpointPace, CountsCopyingButNotWaitingForASlowDisk) {
  CheckpointPace pace(0s);
  pace.note_cost({100ms, 200ms, 200'000'000, 1s});
  pace.note_cost({100ms, 200ms, 200'000'000, 1s});
  EXPECT_EQ(pace.interval(), 8s);
  pace.note_cost({14ms, 3s, 2'000'000, 1s});
  EXPECT_EQ(pace.interval(), 2s);
}

TEST(CheckpointPace, DoesNotCountCopyingOnIdleCores) {
  CheckpointPace pace(0s);
  pace.note_cost({200ms, 3s, 1'000'000'000, 10ms});
  pace.note_cost({200ms, 3s, 1'000'000'000, 10ms});
  EXPECT_EQ(pace.interval(), 4s);
}

TEST(CheckpointPace, KeepsToTheUsersChoice) {
  EXPECT_EQ(CheckpointPace(2s).first_interval(true), 2s);
  EXPECT_EQ(interval_after(40s, 2s), 2s);
}

}  // namespace
}  // namespace simclock::cluster
