#include "engine/sync/pacer.h"

#include <gtest/gtest.h>

namespace simclock::engine {
namespace {

TEST(Pacer, ThatAgreesToTheLastSkipLeavesAPeerNoHorizonShortOfNever) {
  const Plan plan{.workers = {{.host = 0}, {.host = 1}}};
  const PlanLayout layout{.lookahead = Lookaheads(2, std::vector(2, Lookahead{.from_guests = 20us}))};
  const auto first_memory = Exchange::create(plan, 0, {}, CoreScheduler::Sharing::kByTheHost);
  const auto second_memory = Exchange::create(plan, 1, {}, CoreScheduler::Sharing::kByTheHost);
  Exchange first(plan, 0, first_memory);
  Exchange second(plan, 1, second_memory);
  first.raise_idle_until(kNever);
  Pacer(first, layout, 0, Grid(0ns)).horizon();
  // The clock has come, and the skip has yet to.
  second.publish_clock(0, first.board(0).clock.load());
  EXPECT_EQ(Pacer(second, layout, 1, Grid(0ns)).horizon(), kNever);
}

TEST(SpinBudget, OutlastsOneStallButNotManyLongWaits) {
  SpinBudget budget;
  const WallTime now{1s};
  budget.note_wait(1s);
  EXPECT_EQ(budget.at(now), SpinBudget::kLongest);
  budget.note_wait(10ms);
  budget.note_wait(10ms);
  EXPECT_EQ(budget.at(now), 0ns);
  for (int wait = 0; wait < 3; ++wait) {
    EXPECT_EQ(budget.at(now), 0ns);
    budget.note_wait(500us);
  }
  EXPECT_EQ(budget.at(now), SpinBudget::kLongest);
}

TEST(SpinBudget, LeavesTheCoreToAStrangerForAWhile) {
  SpinBudget budget;
  const WallTime now{1s};
  budget.note_gap(now, 3ms);
  EXPECT_EQ(budget.at(now + 30ms), 0ns);
  EXPECT_EQ(budget.at(now + 300ms), SpinBudget::kLongest);
}

}  // namespace
}  // namespace simclock::engine
