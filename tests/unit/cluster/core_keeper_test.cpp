#include "cluster/agent/core_keeper.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cluster/agent/idle_cores.h"

namespace simclock::cluster {
namespace {

using engine::CoreScheduler;

// Four workers on a made-up machine. Their ids are above any real thread's.
class CoreKeeperTest : public testing::Test, public CoreKeeper::Machine {
 protected:
  static constexpr int kWorkers = 4;
  static constexpr int kFirstThread = 1 << 30;
  static constexpr Duration kStep = 4ms;

  CoreKeeperTest() {
    for (int worker = 0; worker < kWorkers; ++worker) {
      places[worker].pid = kFirstThread + worker;
      places[worker].seat = places[worker].last_seat = worker;
    }
  }

  void run(CoreKeeper& keeper, Duration span) {
    for (; span > 0ns; span -= kStep) {
      for (int worker = 0; worker < kWorkers; ++worker) {
        CoreKeeper::Waits& its = waits[kFirstThread + worker];
        its.turns += turns_in_a_step;
        its.queued += turns_in_a_step * 2us + (strangers.contains(scheduler.core_of(worker)) ? kStep / 2 : 0ns);
      }
      keeper.glance(kStep);
    }
  }

  CoreKeeper::Waits waits_of(int thread) override { return waits[thread]; }
  std::optional<int> claim(bool must_be_idle) override {
    for (const int core : unclaimed) {
      if (!must_be_idle || !strangers.contains(core)) {
        return unclaimed.extract(core).value();
      }
    }
    return std::nullopt;
  }
  void give_up(int core) override { unclaimed.insert(core); }

  CoreScheduler::Cores cores{std::array{0, 1, 2, 3}};
  std::array<CoreScheduler::Place, kWorkers> places;
  CoreScheduler scheduler{cores, places};
  std::map<int, CoreKeeper::Waits> waits;
  std::set<int> strangers;
  std::set<int> unclaimed;
  int turns_in_a_step = 1;
};

TEST_F(CoreKeeperTest, LeavesAStrangerForAnIdleCoreWithinMilliseconds) {
  CoreKeeper keeper(scheduler, *this, kWorkers, false);
  unclaimed = {4, 5};
  run(keeper, 1s);
  strangers = {2, 4};
  run(keeper, 8ms);
  EXPECT_EQ(scheduler.core_of(2), 5);
  EXPECT_EQ(unclaimed, (std::set{2, 4}));
  EXPECT_EQ(keeper.undisturbed(), 4);
}

TEST_F(CoreKeeperTest, DoesNotTakeAWorkersOwnProcessesForStrangers) {
  CoreKeeper keeper(scheduler, *this, kWorkers, true);
  unclaimed = {4};
  turns_in_a_step = 600;
  run(keeper, 12ms);
  EXPECT_EQ(unclaimed, std::set{4});
}

TEST_F(CoreKeeperTest, KeepsASharedCoreIfEveryWorkerNeedsOneAndSaysSo) {
  CoreKeeper keeper(scheduler, *this, kWorkers, false);
  strangers = {1};
  run(keeper, 1s);
  EXPECT_EQ(scheduler.core_of(1), 1);
  EXPECT_EQ(keeper.undisturbed(), 3);
}

TEST_F(CoreKeeperTest, LeavesStrangersAQuarterOfTheCoresUntilTheyGo) {
  CoreKeeper keeper(scheduler, *this, kWorkers, true);
  strangers = {1, 2, 3};
  run(keeper, 1s);
  EXPECT_EQ(scheduler.core_of(1), CoreScheduler::kNoCore);
  EXPECT_EQ(unclaimed, std::set{1});
  strangers.clear();
  run(keeper, 1s);
  EXPECT_EQ(keeper.undisturbed(), 4);
}

TEST_F(CoreKeeperTest, TakesTheCoresThatItLackedOnceAnotherRunLetsGo) {
  CoreKeeper keeper(scheduler, *this, 6, false);
  run(keeper, 1s);
  unclaimed = {7, 8, 9};
  run(keeper, 1s);
  EXPECT_EQ(scheduler.seats(), 6);
  EXPECT_EQ(unclaimed, std::set{9});
}

TEST(IdleCores, AreThoseThatRestedForHalfOfTheSpan) {
  IdleCores idle;
  idle.note("cpu  9 0 9 90 0\ncpu0 5 0 5 100 7 0\ncpu1 5 0 5 100 7 0\ncpu12 5 0 5 100 7 0\nintr 1", WallTime(1s));
  EXPECT_FALSE(idle.contains(0));
  idle.note("cpu  9 0 9 99 0\ncpu0 5 0 5 110 7 0\ncpu1 13 0 5 102 7 0\ncpu12 5 0 5 101 15 0\n", WallTime(1100ms));
  EXPECT_TRUE(idle.contains(0));
  EXPECT_FALSE(idle.contains(1));
  EXPECT_TRUE(idle.contains(12));
}

}  // namespace
}  // namespace simclock::cluster
