#include "engine/sync/stand_in.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "unit/engine/test_cluster.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

constexpr Instant kBeforeTheSkip = kStart + 1s;
constexpr Instant kAfterTheSkip = kStart + 1h;

// Its workers show the skip's end before they have done what is due there.
TEST(AStandIn, HasTimeToRepeatWhatTheLastSurvivorHeardAfterALongSkip) {
  StandIn stand_in(2, {}, kStart);
  stand_in.note_feed(0, {.clocks = {kAfterTheSkip}}, kBeforeTheSkip, false);
  stand_in.note_feed(1, {.clocks = {kAfterTheSkip}, .packets = {7}}, kAfterTheSkip, false);
  EXPECT_TRUE(stand_in.may_heed_skips(kAfterTheSkip));
  EXPECT_FALSE(stand_in.is_past_the_loss(kAfterTheSkip));
  EXPECT_TRUE(stand_in.is_past_the_loss(kAfterTheSkip + StandIn::kLongestOverlap));
}

TEST(AStandIn, IsNotPastTheLossAtOnceIfTheSurvivorsHadYetToStart) {
  StandIn stand_in(1, {}, kBeforeTheSkip);
  stand_in.note_feed(0, {.clocks = {kNotStarted}}, kNotStarted, false);
  EXPECT_FALSE(stand_in.is_past_the_loss(kBeforeTheSkip));
  EXPECT_TRUE(stand_in.is_past_the_loss(kBeforeTheSkip + StandIn::kLongestOverlap));
}

TEST(AStandIn, OutlastsTheSerialsOfALostHostThatAloneHadAgreedToASkip) {
  StandIn stand_in(1, {}, kStart);
  stand_in.note_feed(0, {.clocks = {kBeforeTheSkip}, .latest_clock = kAfterTheSkip}, kBeforeTheSkip, true);
  EXPECT_FALSE(stand_in.is_past_the_loss(kAfterTheSkip));
  EXPECT_TRUE(stand_in.is_past_the_loss(kAfterTheSkip + StandIn::kLongestOverlap));
}

TEST(AStandIn, TellsItsFellowsOfTheFirstSurvivorAndOfTheLast) {
  StandIn first(3, {2}, kStart);
  first.note_feed(0, {.clocks = {kAfterTheSkip}}, kBeforeTheSkip, false);
  first.note_feed(1, {.clocks = {kAfterTheSkip}}, kAfterTheSkip, false);
  StandIn fellow(1, {0}, kStart);
  fellow.note_feed(0, first.receipt_for_fellow(2, [](size_t) { return false; }).value(), kNotStarted, false);
  EXPECT_EQ(fellow.others_clock(), kBeforeTheSkip);
  EXPECT_FALSE(fellow.is_past_the_loss(kAfterTheSkip));
  EXPECT_TRUE(fellow.is_past_the_loss(kAfterTheSkip + StandIn::kLongestOverlap));
}

TEST(AHostThatHasAStandIn, HearsNoLaterClockUntilThatIsCalledOff) {
  constexpr Instant kLoss = kStart + 100ms;
  testing::Sketch sketch{{.duration = 500ms, .window = 1ms}};
  sketch.router();
  sketch.link(0, sketch.router(), {.latency = 80ms});
  chatter(sketch.guest(0), 1ms, 400ms);
  chatter(sketch.guest(1), 1ms, 400ms);
  TestCluster cluster(sketch.scenario, plan_for(sketch.scenario, 2, 1), {}, kLoss, kLoss);
  const auto clock_of = [&](uint32_t host) { return cluster.host(host).progress().workers.at(0).clock; };
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-set-aside-" + std::to_string(getpid());
  cluster.stand_in_for({1}, cluster.checkpoint(kLoss, folder).value(), 1, kLoss);
  // A relay runs its errands between two beats.
  const auto pulse_of_relay = [&] { return cluster.host(0).take_pulses().at(1).count; };
  ASSERT_TRUE(comes_true([&, before = pulse_of_relay()] { return pulse_of_relay() > before + 1; }));
  cluster.permit(kNever);
  ASSERT_TRUE(comes_true([&] { return std::min(clock_of(0), clock_of(1)) > kLoss + 50ms; }));
  std::this_thread::sleep_for(100ms);
  EXPECT_LE(clock_of(1), kLoss + kLongestLead);
  cluster.call_off_stand_ins();
  EXPECT_EQ(cluster.finish(), TestCluster(sketch.scenario, plan_for(sketch.scenario, 1, 1)).finish());
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace simclock::engine
