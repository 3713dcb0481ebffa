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

}  // namespace
}  // namespace simclock::engine
