// Each timer's timeline. The path takes 5 ms each way, so the timeout is 210 ms, and each test starts at 100 ms.
#include <gmock/gmock.h>
#include <poll.h>

#include <linux/tcp.h>

#include "unit/tcp/pair.h"

namespace simclock::tcp {
namespace {

using testing::ElementsAre;

class Timers : public testing::Test, protected Pair {
 protected:
  Timers() { open(); }
  void set(const Options& options) { client.tcp.set_options(now, options); }
};

TEST_F(Timers, RetransmissionBacksOffAndGivesUpAfterFifteenMinutes) {
  client.meddle = lose_all;
  ASSERT_TRUE(client.send("x"));
  run_for(7s);
  // The first copy is a tail probe. Waits of under half a second end on a step of 8 ms.
  EXPECT_THAT(client.times(any), ElementsAre(100, 312, 528, 952, 1792, 3472, 6832));
  run_for(920s);
  EXPECT_EQ(client.tcp.state(), State::kEstablished);
  run_for(10s);
  EXPECT_TRUE(client.receive().is(ETIMEDOUT));
  EXPECT_EQ(client.timeouts, 15);
}

TEST_F(Timers, AUserTimeoutCountsFromTheFirstCopy) {
  set({.user_timeout_ms = 3000});
  client.meddle = lose_all;
  ASSERT_TRUE(client.send("x"));
  run_for(3211ms);
  EXPECT_EQ(client.tcp.state(), State::kEstablished);
  run_for(1ms);
  EXPECT_EQ(client.tcp.take_error(), ETIMEDOUT);
}

TEST_F(Timers, KeepaliveProbesAnIdlePeerAndGivesUpOnADeadOne) {
  set({.keepalive = true, .keepalive_idle_s = 10, .keepalive_interval_s = 2, .keepalive_probes = 3});
  run_for(15s);
  server.meddle = lose_all;
  run_for(1min);
  EXPECT_THAT(client.times(any), ElementsAre(10'100, 20'110, 22'110, 24'110, 26'110));
  EXPECT_TRUE(client.sent.back().fields.has(kRst));
  EXPECT_EQ(client.tcp.take_error(), ETIMEDOUT);
}

TEST_F(Timers, AClosedWindowIsProbedForEverAndALostUpdateIsSurvived) {
  set({.send_buffer = 100'000});
  while (client.send(segments(50))) {
    run_for(100ms);
  }
  run_for(1h);
  const auto times = client.times([](const Sent& sent) { return sent.size == 0; });
  ASSERT_GT(times.size(), 30);
  const auto probe = std::ranges::find(client.sent, 0U, &Sent::size);
  EXPECT_EQ(probe[3].at - probe[2].at, 2 * (probe[2].at - probe[1].at));
  EXPECT_EQ(times[30] - times[29], 120'000);
  EXPECT_EQ(client.tcp.poll(), 0);

  server.meddle = lose_all;
  ASSERT_TRUE(server.receive());
  server.meddle = nullptr;
  server.program = [&] { static_cast<void>(server.receive()); };
  client.tcp.take_events();
  run_for(121s);
  EXPECT_EQ(client.tcp.unacknowledged_bytes(), 0);
  EXPECT_EQ(client.tcp.take_events(), kWritable);
  EXPECT_EQ(client.timeouts, 0);
}

TEST_F(Timers, AReceiverWithoutMemoryKeepsItsPeerWaitingAndCanStillSend) {
  ASSERT_TRUE(client.send(segments(4)));
  run_for(1s);
  server.has_memory = false;
  ASSERT_TRUE(client.send(segments(6)));
  run_for(1h);
  EXPECT_EQ(client.tcp.take_error(), 0);
  EXPECT_EQ(server.tcp.unread_bytes(), 4 * kFull);
  EXPECT_EQ(server.sent.back().fields.window, 0);

  ASSERT_TRUE(server.send("answer"));
  run_for(1s);
  EXPECT_EQ(server.tcp.unacknowledged_bytes(), 0);

  server.has_memory = true;
  ASSERT_TRUE(server.receive());
  EXPECT_NE(server.sent.back().fields.window, 0);
  run_for(121s);
  EXPECT_EQ(*server.receive(), segments(6));
}

TEST_F(Timers, AUserTimeoutEndsAClosedWindow) {
  set({.user_timeout_ms = 5000});
  while (client.send(segments(50))) {
    run_for(100ms);
  }
  run_for(6s);
  EXPECT_EQ(client.tcp.take_error(), ETIMEDOUT);
}

TEST_F(Timers, EarlySegmentsAreAcknowledgedAtOnceAndLaterOnesInPairs) {
  server.program = [&] { static_cast<void>(server.receive()); };
  set({.send_buffer = 1 << 20});
  server.tcp.set_options(now, {.window_clamp = 64088});
  ASSERT_TRUE(client.send(segments(40)));
  run_for(1s);
  size_t covered = 0;
  for (const Sent& ack : server.sent) {
    // A pushed segment ends a batch, and is acknowledged as soon as it has been read.
    covered += covered < 16 || client.sent.at(covered).fields.has(kPsh) ? 1 : 2;
    ASSERT_EQ(ack.fields.acknowledgement - client.sent[0].fields.sequence, covered * kFull);
  }
  EXPECT_EQ(covered, 40);
  EXPECT_EQ(server.sent.size(), 16 + 10 + 4);
}

TEST_F(Timers, InADialogueTheAnswerCarriesTheAcknowledgement) {
  server.program = [&] { static_cast<void>(server.receive() && server.send("pong")); };
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(client.send("ping"));
    run_for(10ms);
    ASSERT_EQ(*client.receive(), "pong");
  }
  run_for(1s);
  EXPECT_THAT(server.times(any), ElementsAre(105, 105, 115, 125));
  EXPECT_THAT(client.times(any), ElementsAre(100, 110, 110, 120, 171)) << "the last answer waits 40 ms, and a tick";
}

TEST_F(Timers, AWindowDoesNotDecayWhileAcknowledgementsCome) {
  server.program = [&] { static_cast<void>(server.receive()); };
  const auto window = [&] { return client.info<tcp_info>().tcpi_snd_cwnd; };
  ASSERT_TRUE(client.send(segments(30)));
  run_for(100ms);
  const uint32_t grown = window();
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(client.send(segments(2)));
    run_for(100ms);
  }
  EXPECT_GT(grown, 20);
  EXPECT_EQ(window(), grown);
}

TEST_F(Timers, NagleMeetsTheDelayedAcknowledgement) {
  server.tcp.set_quick_ack(now, false);
  ASSERT_TRUE(client.send("a") && client.send("b") && client.send("c"));
  run_for(1s);
  set({.no_delay = true});
  ASSERT_TRUE(client.send("d") && client.send("e"));
  EXPECT_THAT(client.times(has_data), ElementsAre(100, 151, 1100, 1100));
}

TEST_F(Timers, ACorkHoldsAShortSegmentUntilItIsPulledOrOneTimeoutPasses) {
  set({.cork = true});
  ASSERT_TRUE(client.send(segments(1) + "a"));
  run_for(100ms);
  set({});
  run_for(800ms);
  ASSERT_TRUE(client.send("b", true));
  run_for(1s);
  EXPECT_THAT(client.times(has_data), ElementsAre(100, 200, 1216));
}

TEST_F(Timers, AFullOutputDelaysSegmentsButLosesNone) {
  client.has_room = false;
  ASSERT_TRUE(client.send(segments(3)));
  run_for(1s);
  client.has_room = true;
  client.tcp.resume(now);
  run_for(1s);
  EXPECT_THAT(client.times(has_data), ElementsAre(1100, 1100, 1100));
  EXPECT_EQ(client.timeouts, 0);
}

}  // namespace
}  // namespace simclock::tcp
