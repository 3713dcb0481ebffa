// Opening and closing. The path takes 5 ms each way, and Pair::open() ends at 100 ms.
#include <gmock/gmock.h>
#include <linux/tcp.h>
#include <poll.h>

#include "unit/tcp/pair.h"

namespace simclock::tcp {
namespace {

using testing::ElementsAre;

TEST(Opening, TakesOneRoundTripAndOffersLinuxsDefaults) {
  Pair pair;
  pair.client.tcp.connect(pair.now);
  pair.run_for(9ms);
  EXPECT_EQ(pair.client.tcp.poll(), 0);
  EXPECT_TRUE(pair.client.send("early").is(EAGAIN));
  EXPECT_EQ(pair.server.tcp.state(), State::kSynReceived);
  pair.run_for(1ms);
  EXPECT_EQ(pair.client.tcp.take_events(), kStateChanged);
  EXPECT_EQ(pair.client.tcp.poll(), POLLOUT | POLLWRNORM);
  pair.run_for(5ms);
  EXPECT_EQ(pair.server.tcp.state(), State::kEstablished);

  const Segment& syn = pair.client.sent[0].fields;
  EXPECT_EQ(std::tuple(syn.mss, syn.window, syn.window_scale), std::tuple(1460, 64240, 7));
  const auto info = pair.client.info<tcp_info>();
  EXPECT_EQ(std::tuple(info.tcpi_snd_mss, info.tcpi_rtt, info.tcpi_rto), std::tuple(1448, 10'000, 210'000));
  EXPECT_EQ(pair.client.tcp.send_buffer_size(), 46080);
  EXPECT_EQ(pair.client.tcp.next_deadline(), kNever);
}

TEST(Opening, AnIdleConnectionIsSmall) { EXPECT_LE(sizeof(Connection), 568); }

TEST(Opening, ASynThatWaitsForRoomIsNotCountedAsSentAgain) {
  Pair pair;
  pair.client.has_room = false;
  pair.client.meddle = lose_all;
  pair.client.tcp.connect(pair.now);
  for (const int copies : {0, 1}) {
    pair.client.has_room = false;
    pair.run_for(2500ms);
    pair.client.has_room = true;
    pair.client.tcp.resume(pair.now);
    EXPECT_EQ(pair.client.sent.size(), copies + 1U);
    EXPECT_EQ(pair.client.retransmits, copies);
  }
}

TEST(Opening, AClosedPortRefusesAfterOneRoundTrip) {
  Pair pair;
  pair.is_listening = false;
  pair.client.tcp.connect(pair.now);
  pair.run_for(10ms);
  EXPECT_TRUE(pair.client.tcp.poll() & POLLERR);
  EXPECT_EQ(pair.client.tcp.take_error(), ECONNREFUSED);
  EXPECT_EQ(pair.client.tcp.take_error(), 0);
}

TEST(Opening, ASynIsRepeatedFor131Seconds) {
  Pair pair;
  pair.client.meddle = lose_all;
  pair.client.tcp.connect(pair.now);
  pair.run_for(130'999ms);
  EXPECT_THAT(pair.client.times(any), ElementsAre(0, 1000, 2000, 3000, 4000, 5000, 7000, 11000, 19000, 35000, 67000));
  EXPECT_EQ(pair.client.tcp.state(), State::kSynSent);
  pair.run_for(1ms);
  EXPECT_EQ(pair.client.tcp.take_error(), ETIMEDOUT);
}

TEST(Opening, ASynAckIsRepeatedFor63Seconds) {
  Pair pair;
  pair.server.meddle = lose_all;
  pair.server.tcp.accept(pair.now, {.flags = kSyn});
  pair.run_for(63s);
  EXPECT_THAT(pair.server.times(any), ElementsAre(0, 1000, 3000, 7000, 15000, 31000));
  EXPECT_EQ(pair.server.tcp.state(), State::kClosed);
}

TEST(Opening, TheAnswerToARepeatedSynCountsAsSentAgain) {
  Pair pair;
  pair.server.meddle = lose_all;
  pair.server.tcp.accept(pair.now, {.flags = kSyn});
  pair.server.tcp.on_segment(pair.now, {.flags = kSyn});
  EXPECT_EQ(pair.server.retransmits, 1);
  EXPECT_EQ(pair.server.timeouts, 0);
}

TEST(Opening, BothEndsMayConnectAtOnce) {
  Pair pair;
  pair.client.tcp.connect(pair.now);
  pair.server.tcp.connect(pair.now);
  pair.run_for(10ms);
  ASSERT_TRUE(pair.client.send("hello"));
  pair.run_for(5ms);
  EXPECT_EQ(*pair.server.receive(), "hello");
}

TEST(Opening, AnUnreachableHostEndsTheHandshake) {
  Pair pair;
  pair.client.tcp.connect(pair.now);
  pair.client.tcp.on_unreachable(pair.client.sent[0].fields.sequence + 99, {EHOSTUNREACH});
  EXPECT_EQ(pair.client.tcp.state(), State::kSynSent);
  pair.client.tcp.on_unreachable(pair.client.sent[0].fields.sequence, {EHOSTUNREACH});
  EXPECT_EQ(pair.client.tcp.take_error(), EHOSTUNREACH);
}

class Closing : public testing::Test, protected Pair {
 protected:
  Closing() { open(); }
};

TEST_F(Closing, TheFirstToCloseWaitsSixtySeconds) {
  client.tcp.close(now);
  EXPECT_EQ(client.tcp.state(), State::kFinWait1);
  run_for(5ms);
  EXPECT_EQ(server.tcp.state(), State::kCloseWait);
  EXPECT_TRUE(server.tcp.poll() & POLLRDHUP);
  EXPECT_EQ(*server.receive(), "");
  server.tcp.close(now);
  EXPECT_EQ(server.tcp.state(), State::kLastAck);
  run_for(10ms);
  EXPECT_EQ(server.tcp.state(), State::kClosed);
  EXPECT_EQ(server.sent.size(), 1) << "the FIN carries the acknowledgement";
  EXPECT_EQ(client.tcp.state(), State::kTimeWait);
  EXPECT_EQ(client.tcp.next_deadline(), kStart + 60'110ms);

  const Sequence fin = server.sent[0].fields.sequence;
  EXPECT_TRUE(client.tcp.yields_to({.sequence = fin + 1000, .flags = kSyn}));
  EXPECT_FALSE(client.tcp.yields_to({.sequence = fin - 1000, .flags = kSyn}));
  run_for(60s);
  EXPECT_EQ(client.tcp.state(), State::kClosed);
}

TEST_F(Closing, BothEndsMayCloseAtOnce) {
  client.tcp.close(now);
  server.tcp.close(now);
  run_for(5ms);
  EXPECT_EQ(client.tcp.state(), State::kClosing);
  EXPECT_TRUE(client.tcp.is_flushing());
  run_for(5ms);
  EXPECT_EQ(client.tcp.state(), State::kTimeWait);
  EXPECT_EQ(server.tcp.state(), State::kTimeWait);
}

TEST_F(Closing, AHalfClosedConnectionStillReceives) {
  client.tcp.shutdown_send(now);
  EXPECT_TRUE(client.send("more").is(EPIPE));
  run_for(10min);
  EXPECT_EQ(client.tcp.state(), State::kFinWait2);
  ASSERT_TRUE(server.send("answer"));
  server.tcp.close(now);
  run_for(5ms);
  EXPECT_EQ(*client.receive(), "answer");
  EXPECT_EQ(*client.receive(), "");
}

TEST_F(Closing, AnOrphanWaitsSixtySecondsForTheFin) {
  client.tcp.close(now);
  run_for(60s);
  EXPECT_EQ(client.tcp.state(), State::kFinWait2);
  run_for(51ms);
  EXPECT_EQ(client.tcp.state(), State::kClosed);
}

TEST_F(Closing, UnreadDataResetsThePeerWhichCanStillReadItsOwn) {
  ASSERT_TRUE(client.send("unread"));
  ASSERT_TRUE(server.send("last words"));
  run_for(5ms);
  server.tcp.close(now);
  run_for(5ms);
  EXPECT_EQ(*client.receive(), "last words");
  EXPECT_TRUE(client.receive().is(ECONNRESET));
  EXPECT_EQ(*client.receive(), "");
  EXPECT_TRUE(client.send("x").is(EPIPE));
}

TEST_F(Closing, WritingToAClosedPeerWorksOnce) {
  server.tcp.close(now);
  run_for(100ms);
  EXPECT_TRUE(client.send("x"));
  run_for(10ms);
  EXPECT_EQ(*client.receive(), "");
  EXPECT_TRUE(client.send("x").is(EPIPE));
}

TEST_F(Closing, OnlyAnExactResetCountsAndChallengesAreLimited) {
  ASSERT_TRUE(server.send("x"));
  run_for(100ms);
  client.sent.clear();
  const Sequence next = server.sent[0].fields.sequence + 1;
  inject(client, {.sequence = next + 1, .flags = kRst});
  inject(client, {.sequence = next, .flags = kSyn});
  run_for(500ms);
  inject(client, {.sequence = next, .flags = kSyn});
  EXPECT_THAT(client.times(any), ElementsAre(200, 700));
  EXPECT_EQ(client.tcp.state(), State::kEstablished);
  inject(client, {.sequence = next, .flags = kRst});
  EXPECT_EQ(client.tcp.take_error(), ECONNRESET);
}

}  // namespace
}  // namespace simclock::tcp
