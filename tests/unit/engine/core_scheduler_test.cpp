#include "engine/sync/core_scheduler.h"

#include <gtest/gtest.h>

#include <mutex>
#include <thread>
#include <vector>

namespace simclock::engine {
namespace {

using State = CoreScheduler::Place::State;

// Four workers, as threads, with one core among them. Nobody runs out of patience.
class CoreSchedulerTest : public testing::Test {
 protected:
  static constexpr LocalIndex kWorkers = 4;

  template <class Work>
  void start(LocalIndex worker, Work work) {
    threads.emplace_back([this, worker, work] {
      core_scheduler.join(worker);
      work();
      core_scheduler.leave(worker);
    });
  }

  void await_state(LocalIndex worker, State state) const {
    while (places[worker].state != state) {
      std::this_thread::yield();
    }
  }

  // Worker 0 takes the core, and keeps it until `released`.
  void occupy_the_core() {
    start(0, [this] {
      occupied.test_and_set();
      occupied.notify_all();
      released.wait(false);
    });
    occupied.wait(false);
  }

  void release_the_core() {
    released.test_and_set();
    released.notify_all();
  }

  const std::array<int, 1> core{sched_getcpu()};
  CoreScheduler::Cores cores{core};
  std::array<CoreScheduler::Place, kWorkers> places;
  CoreScheduler core_scheduler{cores, places, 1h};
  std::atomic_flag occupied;
  std::atomic_flag released;
  std::vector<std::jthread> threads;
};

TEST_F(CoreSchedulerTest, GivesTheCoreToWhoeverIsFurthestBehind) {
  occupy_the_core();
  std::vector<LocalIndex> order;
  for (const auto& sleeper : {std::pair{1U, 20ms}, {2U, 30ms}, {3U, 10ms}}) {
    start(sleeper.first, [this, sleeper, &order] {
      core_scheduler.sleep(sleeper.first, kStart + sleeper.second, [] { return false; });
      EXPECT_EQ(sched_getcpu(), core[0]);
      order.push_back(sleeper.first);
    });
    await_state(sleeper.first, State::kAsleep);
    core_scheduler.wake(sleeper.first);
  }
  EXPECT_FALSE(core_scheduler.may_spin(0));
  release_the_core();
  threads.clear();
  EXPECT_EQ(order, (std::vector<LocalIndex>{3, 1, 2}));
}

TEST_F(CoreSchedulerTest, GivesASeatOnlyToASleeper) {
  places[0].seat = 0;
  cores.free[0] = 0;
  EXPECT_FALSE(core_scheduler.give_seat(0, 1));
  start(1, [this] {
    core_scheduler.sleep(1, kStart, [] { return false; });
    EXPECT_EQ(places[1].seat, 0);
    EXPECT_EQ(sched_getcpu(), core[0]);
  });
  await_state(1, State::kAsleep);
  EXPECT_TRUE(core_scheduler.give_seat(0, 1));
  EXPECT_TRUE(core_scheduler.is_floating(0));
}

// Its workers are no threads, so only the seats are followed.
class TwoSeats : public testing::Test {
 protected:
  int seat_on_waking() {
    core_scheduler.leave(0);
    places[0].state = State::kAsleep;
    core_scheduler.wake(0);
    return places[0].seat;
  }

  const std::array<int, 2> core{sched_getcpu(), sched_getcpu()};
  CoreScheduler::Cores cores{core};
  std::array<CoreScheduler::Place, 1> places{{{.pid = -1}}};
  CoreScheduler core_scheduler{cores, places};
};

TEST_F(TwoSeats, OneWithAStrangerIsTakenLast) {
  EXPECT_EQ(seat_on_waking(), 0);
  core_scheduler.note_loss(0, WallTime::max() - 1h, 10us);
  EXPECT_EQ(seat_on_waking(), 0);
  core_scheduler.note_loss(0, WallTime::max() - 1h, 3ms);
  EXPECT_EQ(seat_on_waking(), 1);
  core_scheduler.note_loss(0, WallTime::max() - 1h, 3ms);
  EXPECT_NE(seat_on_waking(), CoreScheduler::kNoSeat);
}

TEST(CoreWaits, LayADelayToStrangersOnlyIfTheThreadWasQueuedForIt) {
  const CoreWaits before{.queued = 1s, .turns = 1000};
  EXPECT_EQ(before.strangers_part_of(3ms, before), 0ns);
  EXPECT_EQ((CoreWaits{1s + 5ms, 2000}).strangers_part_of(3ms, before), 0ns);
  EXPECT_EQ((CoreWaits{1s + 7ms, 2000}).strangers_part_of(3ms, before), 2ms);
  EXPECT_EQ((CoreWaits{2s, 2000}).strangers_part_of(3ms, before), 3ms);
  EXPECT_EQ(CoreWaits::read_from(CoreWaits::file_of(-1)).strangers_part_of(3ms, before), 3ms);
}

TEST(TightSeats, AreTakenInTurnsRatherThanSharedWithAStrangerWhileThereAreEnough) {
  constexpr LocalIndex kWorkers = 10;
  const std::vector<int> cpus(kWorkers, 0);
  CoreScheduler::Cores cores{cpus, true};
  std::array<CoreScheduler::Place, kWorkers> places;
  CoreScheduler core_scheduler{cores, places};
  const auto wake = [&](LocalIndex worker) {
    places[worker].pid = -1;
    places[worker].state = State::kAsleep;
    core_scheduler.wake(worker);
  };
  for (LocalIndex worker = 0; worker < kWorkers; ++worker) {
    wake(worker);
  }
  for (LocalIndex worker = 0; worker < 3; ++worker) {
    core_scheduler.note_loss(worker, WallTime::max() - 1h, 3ms);
    core_scheduler.leave(worker);
  }
  wake(0);
  EXPECT_TRUE(core_scheduler.is_seated(0));
  wake(1);
  EXPECT_EQ(places[1].state, State::kQueued);
  core_scheduler.leave(5);
  EXPECT_EQ(places[1].seat, 5);
}

TEST_F(CoreSchedulerTest, RunsARousedWorkerWithoutACore) {
  occupy_the_core();
  start(1, [this] {
    core_scheduler.sleep(1, kStart, [] { return true; });
    EXPECT_EQ(places[1].seat, CoreScheduler::kNoSeat);
  });
  await_state(1, State::kQueued);
  core_scheduler.rouse(1);
  threads.back().join();
  EXPECT_TRUE(core_scheduler.may_spin(0));
  release_the_core();
}

TEST_F(CoreSchedulerTest, ASpinnerHandsItsCoreOverUnlessItsPartnerIsRunning) {
  occupy_the_core();
  EXPECT_TRUE(core_scheduler.keep_or_hand_over(0, kWorkers));
  start(1, [this] {
    core_scheduler.sleep(1, kStart, [] { return true; });
    EXPECT_EQ(places[1].seat, 0);
  });
  await_state(1, State::kQueued);
  places[2].seat = 1;
  EXPECT_TRUE(core_scheduler.keep_or_hand_over(0, 2));
  EXPECT_FALSE(core_scheduler.keep_or_hand_over(0, 1));
  threads.back().join();
  release_the_core();
}

TEST_F(CoreSchedulerTest, DealsANewSeatAtOnceAndAClosedOneNever) {
  occupy_the_core();
  core_scheduler.put_seat_on(1, CoreScheduler::kNoCore);
  start(3, [this] {
    core_scheduler.sleep(3, kStart, [] { return true; });
    EXPECT_EQ(places[3].seat, 2);
  });
  await_state(3, State::kQueued);
  core_scheduler.put_seat_on(2, core[0]);
  threads.back().join();
  release_the_core();
}

TEST_F(CoreSchedulerTest, LosesNoWakeUpAndNoCore) {
  constexpr uint32_t kTurns = 2000;
  std::atomic<uint32_t> turn = 0;
  for (LocalIndex worker = 0; worker < kWorkers; ++worker) {
    start(worker, [this, worker, &turn] {
      for (uint32_t mine = worker; mine < kTurns; mine += kWorkers) {
        while (turn != mine) {
          core_scheduler.sleep(worker, kStart, [&] { return turn == mine; });
        }
        ++turn;
        core_scheduler.wake((worker + 1) % kWorkers);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(turn, kTurns);
  EXPECT_EQ(cores.queued, 0);
  EXPECT_EQ(cores.free[0], 1);
}

}  // namespace
}  // namespace simclock::engine
