// Loss, reordering and marks. The path takes 5 ms each way, and each test starts at 100 ms with a window of 10.
#include <gmock/gmock.h>
#include <linux/tcp.h>

#include "tcp/cubic.h"
#include "unit/tcp/pair.h"

namespace simclock::tcp {
namespace {

using testing::ElementsAre;

class Losses : public testing::Test, protected Pair {
 protected:
  explicit Losses(Options options = {}) : Pair(options) {
    options.send_buffer = 1 << 20;
    client.tcp.set_options(now, options);
    server.program = [this] {
      const auto text = server.receive();
      received += text ? text->size() : 0;
    };
  }

  void transfer(size_t count, std::function<Duration(Segment&)> meddle) {
    open();
    client.meddle = std::move(meddle);
    ASSERT_TRUE(client.send(segments(count)));
    run_for(5s);
    ASSERT_EQ(received, count * kFull);
  }
  [[nodiscard]] std::vector<int64_t> times_of_segment(uint32_t position) const {
    const Sequence start = client.sent[0].fields.sequence + (position - 1) * kFull;
    return client.times([&](const Sent& sent) { return has_data(sent) && sent.fields.sequence == start; });
  }
  [[nodiscard]] uint32_t threshold() const { return client.info<tcp_info>().tcpi_snd_ssthresh; }
  [[nodiscard]] uint32_t window() const { return client.info<tcp_info>().tcpi_snd_cwnd; }

  size_t received = 0;
};

std::function<Duration(Segment&)> delay_first(Duration delay) {
  return [delay](Segment& /*segment*/) mutable { return std::exchange(delay, {}); };
}

TEST_F(Losses, SlowStartDoublesEachRoundTripAndStartsAgainAfterIdleness) {
  transfer(60, nullptr);
  const auto times = client.times(has_data);
  EXPECT_EQ(std::ranges::count(times, 100), 10);
  EXPECT_EQ(std::ranges::count(times, 110), 20);
  EXPECT_GT(window(), 40);
  ASSERT_TRUE(client.send(segments(60)));
  EXPECT_EQ(std::ranges::count(client.times(has_data), 5100), 10);
}

TEST_F(Losses, OnAShortPathSegmentsLeaveInBatchesOfAThirdOfTheWindow) {
  client.latency = server.latency = 100us;
  client.time_per_byte = 8ns;
  transfer(22, nullptr);
  std::map<Instant, int> bursts;
  for (const Sent& sent : client.sent) {
    ++bursts[sent.at];
  }
  std::vector<int> sizes;
  std::ranges::transform(bursts, std::back_inserter(sizes), [](const auto& burst) { return burst.second; });
  EXPECT_THAT(sizes, ElementsAre(10, 4, 6, 2)) << "each acknowledgement frees two";
}

TEST_F(Losses, OneLossIsRepairedInOneRoundTripAndCubicKeepsSevenTenths) {
  transfer(10, lose_data({1}));
  EXPECT_THAT(times_of_segment(1), ElementsAre(100, 110));
  EXPECT_EQ(client.retransmits, 1);
  EXPECT_EQ(threshold(), 7);
}

TEST_F(Losses, SeveralHolesAreRepairedTogether) {
  transfer(10, lose_data({1, 3, 5}));
  EXPECT_THAT(times_of_segment(5), ElementsAre(100, 110));
  EXPECT_EQ(client.retransmits, 3);
  EXPECT_EQ(threshold(), 7);
}

TEST_F(Losses, ALostCopyNeedsNoTimeout) {
  transfer(40, [this, losses = 2](Segment& segment) mutable {
    return segment.sequence == client.sent[0].fields.sequence && losses-- > 0 ? kForever : Duration::zero();
  });
  EXPECT_THAT(times_of_segment(1), ElementsAre(100, 110, 120));
  EXPECT_EQ(client.timeouts, 0);
}

TEST_F(Losses, AnAcknowledgementThatShowsALostCopyDoesNotWidenTheWindow) {
  // The first copies of the fifth, sixth and eighth are lost too. The fifth's second shows the last of those losses.
  transfer(12, lose_data({3, 4, 5, 6, 7, 8, 9, 10, 15, 16, 18}));
  EXPECT_THAT(times_of_segment(6), ElementsAre(100, 130, 150));
  EXPECT_THAT(times_of_segment(8), ElementsAre(100, 130, 160));
}

TEST(Cubic, HoldsItsPaceForWholeTicks) {
  RoundTrip round_trip;
  round_trip.add_to_minimum(100us);
  Cubic cubic;
  const auto cost_at = [&](Duration time) {
    return cubic.cost_of_growth({kStart + time, {}, 2, false, {}, 1, round_trip}, 2);
  };
  const uint32_t first = cost_at(100us);
  EXPECT_EQ(cost_at(31'900us), first);
  EXPECT_LT(cost_at(32ms), first);
}

TEST_F(Losses, AHoleWithOneSegmentBehindItWaitsAQuarterOfARoundTrip) {
  transfer(2, lose_data({1}));
  EXPECT_THAT(times_of_segment(1), ElementsAre(100, 116));
}

TEST_F(Losses, ALostTailIsProbedAfterTwoRoundTrips) {
  transfer(10, lose_data({8, 9, 10}));
  EXPECT_THAT(times_of_segment(10), ElementsAre(100, 133));
  EXPECT_THAT(times_of_segment(8), ElementsAre(100, 143));
  EXPECT_EQ(client.timeouts, 0);
}

TEST_F(Losses, AnAcknowledgementThatAlsoAdvancesJudgesByItsOlderSegment) {
  // The third comes in order and is not acknowledged, the fourth is lost, and the fifth is sent 5 ms later.
  open();
  server.tcp.set_quick_ack(now, false);
  client.meddle = lose_data({4});
  ASSERT_TRUE(client.send(segments(4)));
  run_for(5ms);
  ASSERT_TRUE(client.send(segments(1)));
  run_for(1s);
  EXPECT_THAT(times_of_segment(4), ElementsAre(100, 121)) << "and not at 115, when the fifth's SACK comes";
}

TEST_F(Losses, ATimeoutRestartsFromOneSegment) {
  transfer(10, lose_data({1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}));
  EXPECT_THAT(times_of_segment(1), ElementsAre(100, 336));
  EXPECT_THAT(times_of_segment(3), ElementsAre(100, 346));
  EXPECT_THAT(times_of_segment(4), ElementsAre(100, 356));
  EXPECT_EQ(client.timeouts, 1);
}

TEST_F(Losses, ReorderingIsUndoneAndThenTolerated) {
  transfer(20, delay_first(1ms));
  EXPECT_EQ(client.retransmits, 1);
  EXPECT_EQ(threshold(), CongestionWindow::kNoThreshold);
  client.meddle = delay_first(1ms);
  ASSERT_TRUE(client.send(segments(10)));
  run_for(1s);
  EXPECT_EQ(client.retransmits, 1);
}

// The third is reported at 112 ms, and the second's time is up at 114.5. Linux adds 2 ms, rounds up, and fires a tick
// late.
TEST_F(Losses, TheTimerForSuspectsWaitsForTheLastOfThem) {
  open();
  client.tcp.set_options(now, {.no_delay = true});
  client.meddle = lose_data({1, 2});
  ASSERT_TRUE(client.send(segments(1)));
  run_for(2ms);
  ASSERT_TRUE(client.send(segments(2)));
  run_for(1s);
  EXPECT_THAT(times_of_segment(1), ElementsAre(100, 118));
}

class ADelaySpike : public Losses, public testing::WithParamInterface<int> {};

TEST_P(ADelaySpike, IsUndone) {
  transfer(10, [&](Segment& /*segment*/) { return std::max<Duration>(kStart + GetParam() * 1ms - now, 0ms); });
  EXPECT_EQ(client.timeouts, 1);
  EXPECT_EQ(client.retransmits, 2) << "a probe and one copy, not the whole window";
  EXPECT_EQ(threshold(), CongestionWindow::kNoThreshold);
}

// It ends just before the timeout, or well after it.
INSTANTIATE_TEST_SUITE_P(Losses, ADelaySpike, testing::Values(330, 400));

TEST_F(Losses, WithoutTimestampsFrtoFindsTheFalseTimeout) {
  client.meddle = [](Segment& syn) {
    syn.has_timestamps = false;
    return Duration::zero();
  };
  transfer(30, [&](Segment& /*segment*/) { return std::max<Duration>(kStart + 400ms - now, 0ms); });
  EXPECT_EQ(client.timeouts, 1);
  EXPECT_EQ(client.retransmits, 1);
  EXPECT_EQ(threshold(), CongestionWindow::kNoThreshold);
}

TEST_F(Losses, WithoutSackHolesAreRepairedOneARoundTrip) {
  client.meddle = [](Segment& syn) {
    syn.sack_permitted = false;
    return Duration::zero();
  };
  transfer(10, lose_data({1, 3}));
  EXPECT_THAT(times_of_segment(1), ElementsAre(100, 110));
  EXPECT_THAT(times_of_segment(3), ElementsAre(100, 120));
}

TEST_F(Losses, TheReceiverReportsTheNewestBlockFirstAndDuplicatesOnce) {
  transfer(4, lose_data({1, 3}));
  const Sequence start = client.sent[0].fields.sequence;
  const Segment& second = server.sent[1].fields;
  ASSERT_EQ(second.sack_count, 2);
  EXPECT_EQ(second.sacks[0], (Range{start + 3 * kFull, start + 4 * kFull}));
  EXPECT_EQ(second.sacks[1], (Range{start + kFull, start + 2 * kFull}));

  Segment again = client.sent[0].fields;
  again.payload = as_view("x");
  inject(server, again);
  EXPECT_EQ(server.sent.back().fields.sacks[0], (Range{start, start + 1}));
  ASSERT_TRUE(server.send("y"));
  EXPECT_EQ(server.sent.back().fields.sack_count, 0);
}

TEST_F(Losses, ALongRunBehindAHoleIsAcknowledgedInBulk) {
  server.tcp.set_options(now, {.window_clamp = 64240});
  transfer(60, lose_data({31}));
  const auto duplicates = server.times([](const Sent& sent) { return sent.fields.sack_count != 0; });
  EXPECT_EQ(duplicates.size(), 4) << "three at once, and one for the other 26";
}

class RenoWithEcn : public Losses {
 protected:
  RenoWithEcn() : Losses({.request_ecn = true, .congestion = Congestion::kReno}) {}
};

TEST_F(RenoWithEcn, AMarkHalvesTheWindowOnceWithoutACopy) {
  transfer(40, [is_first = true](Segment& segment) mutable {
    EXPECT_EQ(segment.ecn, Ecn::kCapable);
    segment.ecn = std::exchange(is_first, false) ? Ecn::kCongested : segment.ecn;
    return Duration::zero();
  });
  EXPECT_EQ(threshold(), 5);
  EXPECT_EQ(client.retransmits, 0);
  EXPECT_EQ(client.times([](const Sent& sent) { return sent.fields.has(kCwr); }).size(), 1);
  EXPECT_FALSE(server.sent.back().fields.has(kEce));
}

}  // namespace
}  // namespace simclock::tcp
