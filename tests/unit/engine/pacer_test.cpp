#include "engine/sync/pacer.h"

#include <gtest/gtest.h>

#include <deque>

namespace simclock::engine {
namespace {

TEST(Pacer, ThatAgreesToTheLastSkipLeavesAPeerNoHorizonShortOfNever) {
  const Plan plan{.workers = {{.host = 0}, {.host = 1}}};
  const PlanLayout layout{.lookahead = {{{}, {}}, {.from_guests = 20us}}};
  const auto first_memory = Exchange::create(plan, 0, {});
  const auto second_memory = Exchange::create(plan, 1, {});
  Exchange first(plan, 0, first_memory);
  Exchange second(plan, 1, second_memory);
  first.raise_idle_until(kNever);
  Pacer(first, layout, 0, Grid(0ns)).horizon(kStart, kNever);
  // The clock has come, and the skip has yet to.
  second.publish_clock(0, first.board(0).clock.load());
  EXPECT_EQ(Pacer(second, layout, 1, Grid(0ns)).horizon(kStart, kNever), kNever);
}

// Worker 1 is a copier. What was booked for it has since given worker 2 an event at 1 ms, to which all have skipped.
TEST(Pacer, ThatHearsOfASkipBeforeThePromisesBehindItGoesByTheShortestChain) {
  const Plan plan{.workers = {{.host = 0}, {.host = 1}, {.host = 1}}, .neighbours = {{0, {1}}, {1, {0}}}};
  const PlanLayout layout{
      .lookahead = {{{{1, {.from_guests = 5us}}}, {{2, {.from_shared = 20us}}}, {{0, {.from_guests = 20us}}}},
                    {.from_guests = 100ms}}};
  const auto memory = Exchange::create(plan, 0, {});
  Exchange exchange(plan, 0, memory);
  for (const auto& [worker, promise] : {std::pair(1, 900us), std::pair(2, 50'000us)}) {
    exchange.publish_clock(worker, kStart);
    exchange.publish_quiet(worker, kStart + promise, 0);
  }
  Pacer pacer(exchange, layout, 0, Grid(0ns));
  EXPECT_EQ(pacer.horizon(kStart, kNever) - kStart, 940us);
  exchange.raise_idle_until(kStart + 1ms);
  EXPECT_EQ(pacer.horizon(kStart, kNever) - kStart, 1020us);
}

// Three workers of one host, 20 µs apart, which have all begun.
class QuietWorkers : public ::testing::Test {
 protected:
  QuietWorkers() {
    for (WorkerId worker = 0; worker < 3; ++worker) {
      pacers_.emplace_back(exchange_, layout_, worker, Grid(0ns)).publish(kStart);
    }
  }

  void rest(WorkerId worker, Duration until) {
    pacers_[worker].take_stamp();
    pacers_[worker].horizon(kStart, kStart + until);
    pacers_[worker].stopped({kStart, kStart + 1ns, kStart + until}, kNever);
  }
  Duration horizon(WorkerId worker, Duration next_event) {
    return pacers_[worker].horizon(kStart, kStart + next_event) - kStart;
  }
  void send(WorkerId from, WorkerId to) {
    exchange_.send(from, to, bytes_of(network::Transit{}), [] {});
  }

  const Plan plan_{.workers = {{.host = 0}, {.host = 0}, {.host = 0}}};
  const PlanLayout layout_{.lookahead = {{{}, {}, {}}, {.from_guests = 20us}}};
  const Exchange::Descriptors memory_ = Exchange::create(plan_, 0, {});
  Exchange exchange_{plan_, 0, memory_};
  std::deque<Pacer> pacers_;
};

TEST_F(QuietWorkers, LetABusyOneRunOnWithoutMovingTheirClocks) {
  rest(1, 5ms);
  rest(2, 7ms);
  EXPECT_EQ(horizon(0, 1ms), 1ms + 40us);  // Only an answer to its own packet could come.
  EXPECT_EQ(horizon(0, 6ms), 5ms + 20us);
}

TEST_F(QuietWorkers, PromiseNothingOnceAPacketHasCome) {
  rest(1, 5ms);
  send(2, 1);
  rest(2, 7ms);
  EXPECT_EQ(horizon(0, 6ms), 20us);
  rest(1, 300us);
  EXPECT_EQ(horizon(0, 6ms), 320us);
  send(2, 0);
  EXPECT_EQ(horizon(0, 6ms), 40us);
}

// A cue may give it an earlier event, to which an answer may come.
TEST_F(QuietWorkers, LetNoneGoByItsNextEventWhileItHasNewsToRead) {
  rest(1, 5ms);
  rest(2, 7ms);
  exchange_.publish_sighting(0, events::Sighting::for_sign(kStart - 99ms));
  EXPECT_EQ(horizon(0, 6ms), 40us);
  EXPECT_TRUE(pacers_[0].take_news());
  EXPECT_EQ(horizon(0, 1ms), 1ms + 40us);
}

// Permits are asked for by the reported clock, so one that is ahead would let the run go too far past a silent host.
TEST_F(QuietWorkers, AreNotReportedPastAPacketInFlight) {
  rest(0, 5ms);
  rest(1, 6ms);
  send(2, 1);
  rest(2, 7ms);
  for (WorkerId worker = 0; worker < 3; ++worker) {
    EXPECT_LE(exchange_.apparent_clock(worker), kStart + 1ns) << worker;
  }
  rest(1, 300us);
  EXPECT_EQ(exchange_.apparent_clock(1), kStart + 300us);
  EXPECT_EQ(exchange_.apparent_clock(2), kStart + 300us + 1ns);
}

TEST_F(QuietWorkers, PromiseNothingForAShortGap) {
  rest(1, 30us);
  rest(2, 7ms);
  EXPECT_EQ(horizon(0, 6ms), 20us);
}

TEST_F(QuietWorkers, DoNotReviveAVoidPromiseByStoppingForAShortGap) {
  rest(1, 5ms);
  send(2, 1);
  rest(2, 7ms);
  rest(1, 30us);
  EXPECT_EQ(horizon(0, 6ms), 20us);
}

TEST_F(QuietWorkers, StillStopTheOthersWithinAnInterval) {
  rest(1, 1h);
  rest(2, 1h);
  EXPECT_EQ(horizon(0, 1s), kLongestLead);
}

TEST_F(QuietWorkers, DoNotCutABusyOnesRoundsShort) {
  const auto round = [&] { return pacers_[0].next_showing(kStart, 20us) - kStart; };
  pacers_[0].note_sent();
  rest(1, 5ms);
  horizon(0, 0ns);
  EXPECT_LT(round(), 10us);
  rest(2, 7ms);
  horizon(0, 0ns);
  EXPECT_EQ(round(), 20us);
}

TEST_F(QuietWorkers, ThatOnlyComputeHaveLongRounds) {
  pacers_[0].note_sent();
  pacers_[0].publish(kStart + 1ms);
  EXPECT_EQ(pacers_[0].next_showing(kStart + 1ms, 15us), kStart + 1ms + 15us);
}

TEST_F(QuietWorkers, AreToldOfTheirTurnSomeTurnsAhead) {
  rest(1, 4ms);
  rest(2, 7ms);
  QuietHorizon quiet(exchange_, layout_.lookahead, 0);
  quiet.look(kStart, kStart + 8ms, {});
  const Awaited early = quiet.turns_before(kStart + 8ms + 20us, 2).value();
  EXPECT_EQ(early.worker, 1);
  EXPECT_EQ(early.clock, kStart + 6ms);
  EXPECT_FALSE(quiet.turns_before(kStart + 8ms, 3));
  EXPECT_FALSE(quiet.turns_before(kStart + 5ms, 2));
}

TEST_F(QuietWorkers, LeaveTheWakingToAHelperForAsLongAsThereIsOne) {
  const auto lie_down = [&](WorkerId worker, Duration until) {
    exchange_.desk(worker).wake_at = kStart + until;
    exchange_.desk(worker).asleep_on = 0;
    ++exchange_.board(0).sleepers;
  };
  lie_down(1, 1ms);
  lie_down(2, 2ms);
  exchange_.offer_help();
  pacers_[0].publish(kStart + 1ms);
  EXPECT_EQ(exchange_.desk(1).calls, 0);
  exchange_.withdraw_help();
  EXPECT_EQ(exchange_.desk(1).calls, 1);
  EXPECT_EQ(exchange_.desk(2).calls, 0);
  pacers_[0].publish(kStart + 2ms);
  EXPECT_EQ(exchange_.desk(2).calls, 1);
}

TEST(Givers, LeaveSoonerTheMoreTheyAreButKeepAFewCoresAwake) {
  const auto leaves_in_a_second = [](size_t workers, int givers) {
    const Plan plan{.workers = std::vector<WorkerSummary>(workers)};
    const auto memory = Exchange::create(plan, 0, {});
    Exchange exchange(plan, 0, memory);
    for (int giver = 0; giver < givers; ++giver) {
      exchange.offer_core();
    }
    int leaves = 0;
    for (WallTime now{1s}; now < WallTime{2s}; now += 10us) {
      leaves += exchange.take_leave(now) ? 1 : 0;
    }
    return leaves;
  };
  EXPECT_GT(leaves_in_a_second(28, 1), 0);
  EXPECT_LT(leaves_in_a_second(28, 1), 500);
  EXPECT_GT(leaves_in_a_second(28, 4), 10 * leaves_in_a_second(28, 1));
  EXPECT_EQ(leaves_in_a_second(Exchange::kFewestAwake, 3), 0);
}

TEST(SpinBudget, OutlastsOneStallButNotManyLongWaits) {
  SpinBudget budget;
  const WallTime now{1s};
  budget.note_wait(1s);
  EXPECT_EQ(budget.at(now), SpinBudget::kUsual);
  budget.note_wait(10ms);
  budget.note_wait(10ms);
  EXPECT_EQ(budget.at(now), 0ns);
  for (int wait = 0; wait < 3; ++wait) {
    EXPECT_EQ(budget.at(now), 0ns);
    budget.note_wait(500us);
  }
  EXPECT_EQ(budget.at(now), SpinBudget::kUsual);
}

TEST(SpinBudget, LeavesTheCoreToAStrangerForAWhile) {
  SpinBudget budget;
  const WallTime now{1s};
  budget.note_gap(now, 3ms);
  EXPECT_EQ(budget.at(now + 30ms), 0ns);
  EXPECT_EQ(budget.at(now + 300ms), SpinBudget::kUsual);
}

}  // namespace
}  // namespace simclock::engine
