#include "network/port.h"

#include <gtest/gtest.h>
#include <netinet/ip.h>

#include "base/checksum.h"
#include "unit/network/sketch.h"

namespace simclock::network {
namespace {

// At 8 Gbit/s a byte takes 1 ns, so a packet of 962 takes 1 µs.
constexpr Bandwidth kByteANanosecond{8'000'000'000};
constexpr size_t kOneMicrosecond = 962;

class PortTest : public ::testing::Test {
 protected:
  void connect(const scenario::LinkSpec& spec) {
    sketch_.router();
    sketch_.link(0, sketch_.router(), spec);
  }

  Port& port() {
    if (!port_) {
      history_.emplace(sketch_.scenario);
      port_.emplace(sketch_.scenario, *history_, decisions_, 0);
    }
    return *port_;
  }

  Port::Outcome send(int64_t at, uint8_t tos = 0) {
    packet_.assign(kOneMicrosecond, 0);
    packet_[0] = 0x45;
    packet_[1] = tos;
    const uint16_t checksum = checksum_finish(checksum_add(ByteView(packet_).first(kIpHeaderBytes)));
    copy_bytes(bytes_of(checksum), &packet_[offsetof(iphdr, check)]);
    Port& sender = port();
    EXPECT_FALSE(sender.release(at_ns(at)));
    return sender.send(at_ns(at), packet_, 1, *history_, 0);
  }

  testing::Sketch sketch_;
  std::optional<LinkHistory> history_;
  events::Decisions decisions_;
  std::optional<Port> port_;
  Bytes packet_;
};

TEST_F(PortTest, IsExactWithOddBandwidthsAndVeryLongLatencies) {
  connect({.bandwidth = {7999}, .latency = 5s});
  EXPECT_EQ(send(0).arrival, at_ns(6'000'125'016));
}

TEST_F(PortTest, QueuesBehindThePacketBeingSent) {
  connect({.bandwidth = kByteANanosecond, .latency = 5us});
  EXPECT_EQ(send(0).arrival, at_ns(6000));
  EXPECT_EQ(send(10).arrival, at_ns(7000));
  EXPECT_EQ(send(5000).arrival, at_ns(11000));
}

TEST_F(PortTest, TheLimitLeavesOutThePacketBeingSentAndDeparturesComeFirst) {
  connect({.bandwidth = kByteANanosecond, .queue = {2, true}});
  for (int packet = 0; packet < 3; ++packet) {
    EXPECT_EQ(send(0).fate, Fate::kDelivered);
  }
  EXPECT_EQ(send(999).fate, Fate::kQueueFull);
  EXPECT_EQ(send(1000).arrival, at_ns(5000));
}

TEST_F(PortTest, ALimitInBytesCountsIpLengths) {
  connect({.bandwidth = kByteANanosecond, .queue = {2 * kOneMicrosecond - 1}});
  EXPECT_EQ(send(0).fate, Fate::kDelivered);
  EXPECT_EQ(send(0).queued_bytes, kOneMicrosecond);
  EXPECT_EQ(send(0).fate, Fate::kQueueFull);
}

TEST_F(PortTest, MarksOnlyWillingPacketsPastTheThreshold) {
  connect({.bandwidth = kByteANanosecond, .ecn = scenario::QueueSize{1, true}});
  for (const int expected : {IPTOS_ECN_ECT0, IPTOS_ECN_ECT0, IPTOS_ECN_CE}) {
    send(0, IPTOS_ECN_ECT0);
    EXPECT_EQ(packet_[1], expected);
  }
  EXPECT_EQ(checksum_finish(checksum_add(ByteView(packet_).first(kIpHeaderBytes))), 0);
  send(0);
  EXPECT_EQ(packet_[1], 0);
}

TEST_F(PortTest, JitterNeverReordersAndLossHasItsRate) {
  connect({.bandwidth = kByteANanosecond, .latency = 1us, .jitter = 50us, .loss = 0.1});
  Instant last;
  int lost = 0;
  for (int64_t at = 0; at < 20'000'000; at += 2000) {
    const auto outcome = send(at);
    if (outcome.fate == Fate::kLoss) {
      ++lost;
      continue;
    }
    ASSERT_GT(outcome.arrival, last);
    ASSERT_GE(outcome.arrival, at_ns(at) + 2us);
    ASSERT_LE(outcome.arrival, at_ns(at) + 52us);
    last = outcome.arrival;
  }
  EXPECT_NEAR(lost, 1000, 100);
}

TEST_F(PortTest, FollowsTheScenariosChanges) {
  connect({.bandwidth = kByteANanosecond, .latency = 1ms});
  sketch_.change(at_ns(2000), 0, {.down = true});
  sketch_.change(at_ns(4000), 0, {.bandwidth = kByteANanosecond, .latency = 1us});
  EXPECT_EQ(send(0).arrival, at_ns(1'001'000));
  EXPECT_EQ(send(2000).fate, Fate::kLinkDown);
  EXPECT_EQ(send(4000).arrival, at_ns(1'001'001));
  EXPECT_LE(history_->least_delay(0), 1058ns);
}

}  // namespace
}  // namespace simclock::network
