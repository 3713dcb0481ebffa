#include "engine/sync/stand_in.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/serialize.h"
#include "engine/sync/relay.h"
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

// Two relays that tell promises. The lost host's first worker had come to 3 ms, and its second to 9 ms.
class AStandInThatIsPartlyBehind : public ::testing::Test {
 protected:
  struct Host {
    Host(const Plan& plan, const PlanLayout& layout, uint32_t host, std::optional<network::CheckpointNumber> from)
        : memory(Exchange::create(plan, host, {})),
          exchange(plan, host, memory),
          relay(exchange, plan, host, layout, Grid(0ns), {[] { return 1 << 24; }, from, kStart}, [] {}) {}

    void wait_at(std::initializer_list<Duration> clocks) {
      for (LocalIndex local = 0; const Duration clock : clocks) {
        const WorkerId worker = exchange.local_workers().at(local);
        exchange.publish_clock(worker, kStart + clock);
        exchange.publish_quiet(worker, kStart + 60ms, exchange.desk(local++).stamp.load());
        exchange.board(worker).set_outlook({kStart + clock, kNotStarted, kStart + 60ms});
      }
    }

    Exchange::Descriptors memory;
    Exchange exchange;
    Relay relay;
  };

  static scenario::Scenario four_sites() {
    testing::Sketch sketch{{.duration = 300ms}};
    const auto hub = sketch.router();
    for (int guest = 0; guest < 4; ++guest) {
      const auto site = sketch.router();
      sketch.link(hub, site, {.latency = 2ms});
      chatter(sketch.guest(site), 20ms, 300ms);
    }
    return sketch.scenario;
  }

  AStandInThatIsPartlyBehind() {
    Host lost(plan_, layout_, 1, {});
    tell_survivor(lost, {3ms, 9ms});
    survivor_.wait_at({3ms, 3ms});
    survivor_.relay.feed(
        1, 0, [](uint32_t, ByteView) {}, [this](uint32_t, ByteView message) { stand_in_.relay.hear(0, message); });
  }

  void tell_survivor(Host& host, std::initializer_list<Duration> clocks) {
    host.wait_at(clocks);
    host.relay.tell_peers([this](uint32_t, ByteView message) { survivor_.relay.hear(1, message); });
    survivor_.relay.show_what_was_heard();
  }
  const ClockBoard& board_at_survivor(LocalIndex local) {
    return survivor_.exchange.board(stand_in_.exchange.local_workers().at(local));
  }

  const scenario::Scenario scenario_ = four_sites();
  const Plan plan_ = plan_for(scenario_, 2, 2);
  const PlanLayout layout_ = decode<PlanLayout>(plan_.details);
  Host survivor_{plan_, layout_, 0, {}};
  Host stand_in_{plan_, layout_, 1, 0};
};

// The survivor may have to go on before the second worker can come as far as it was.
TEST_F(AStandInThatIsPartlyBehind, MovesTheSurvivorOnWithEachStep) {
  for (const Duration clock : {4ms, 5ms, 8ms}) {
    tell_survivor(stand_in_, {clock, clock});
    EXPECT_EQ(board_at_survivor(0).clock.load(), kStart + clock);
    EXPECT_EQ(board_at_survivor(1).clock.load(), kStart + 9ms);
  }
}

TEST_F(AStandInThatIsPartlyBehind, IsNotTakenToBeQuietUntilItHasCaughtUp) {
  tell_survivor(stand_in_, {4ms, 6ms});
  EXPECT_EQ(board_at_survivor(0).quiet_until.load(), kStart + 6ms);
  tell_survivor(stand_in_, {4ms, 9ms});
  EXPECT_EQ(board_at_survivor(0).quiet_until.load(), kStart + 60ms);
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
