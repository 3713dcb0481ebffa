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

TEST(CheckpointPace, WaitsLongestForTheFirst) { EXPECT_EQ(CheckpointPace(0s).first_interval(false), 4500ms); }

TEST(CheckpointPace, TakesOneSoonAfterARestore) { EXPECT_EQ(CheckpointPace(0s).first_interval(true), 1s); }

TEST(CheckpointPace, TakesCheapOnesOftenForOnePercent) {
  EXPECT_EQ(interval_after(1ms), 1s);
  EXPECT_EQ(interval_after(30ms), 3s);
}

TEST(CheckpointPace, PaysMoreRatherThanWaitLongerThanUsual) { EXPECT_EQ(interval_after(150ms), 3500ms); }

TEST(CheckpointPace, NeverPaysOverAFifteenth) { EXPECT_EQ(interval_after(40s), 600s); }

TEST(CheckpointPace, IsPutOffByOneDearOneOnlySoFar) {
  CheckpointPace pace(0s);
  pace.note_cost({900ms});
  EXPECT_EQ(pace.interval(), 9s);
  pace.note_cost({20ms});
  EXPECT_EQ(pace.interval(), 2s);
  pace.note_cost({8s});
  EXPECT_EQ(pace.interval(), 24s);
  pace.note_cost({20ms});
  EXPECT_EQ(pace.interval(), 2s);
}

TEST(CheckpointPace, PaysForADearOneWithWhatCheapOnesHaveSaved) {
  CheckpointPace pace(0s);
  Duration waited{};
  Duration paid{};
  for (int count = 0; count < 20; ++count) {
    const Duration cost = count % 4 == 3 ? 500ms : 100ms;
    waited += pace.interval();
    paid += cost;
    pace.note_cost({cost});
    EXPECT_EQ(pace.interval(), 3500ms);
  }
  EXPECT_LT(paid, waited / 15);
}

TEST(CheckpointPace, CountsCopyingButNotWaitingForASlowDisk) {
  CheckpointPace pace(0s);
  pace.note_cost({10ms, 20ms, 200'000'000});
  EXPECT_EQ(pace.interval(), 3s);
  pace.note_cost({10ms, 3s, 2'000'000});
  EXPECT_EQ(pace.interval(), 2s);
}

TEST(CheckpointPace, KeepsToTheUsersChoice) {
  EXPECT_EQ(CheckpointPace(2s).first_interval(true), 2s);
  EXPECT_EQ(interval_after(40s, 2s), 2s);
}

}  // namespace
}  // namespace simclock::cluster
