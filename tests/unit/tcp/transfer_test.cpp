// Whole transfers, over paths that misbehave at random.
#include <gtest/gtest.h>
#include <linux/tcp.h>

#include "base/random.h"
#include "unit/tcp/pair.h"

namespace simclock::tcp {
namespace {

// A program that sends its text and a FIN, and keeps what it is sent.
class Copier {
 public:
  Copier(End& end, size_t size, Random& random) : text(size, 0), end_(end), random_(random) {
    random.fill({reinterpret_cast<uint8_t*>(text.data()), size});
    end.program = [this] { step(); };
  }

  void step() {
    if (end_.tcp.state() == State::kSynSent || end_.tcp.state() == State::kSynReceived || !is_started()) {
      return;
    }
    while (written_ < text.size()) {
      const auto count = end_.send(std::string_view(text).substr(written_, 1 + random_.below(largest_write)));
      if (!count) {
        break;
      }
      written_ += *count;
    }
    if (written_ == text.size()) {
      end_.tcp.shutdown_send(end_.now());
    }
    while (finished_at == kNever && random_.chance(reading_chance)) {
      const auto more = end_.receive(1 + random_.below(100'000));
      if (!more) {
        break;
      }
      received += *more;
      finished_at = more->empty() ? end_.now() : kNever;
    }
  }

  std::string text;
  std::string received;
  Instant finished_at = kNever;
  size_t largest_write = 100'000;
  double reading_chance = 1;

 private:
  [[nodiscard]] bool is_started() const { return !end_.sent.empty(); }

  End& end_;
  Random& random_;
  size_t written_ = 0;
};

Options random_options(Random& random) {
  return {.no_delay = random.chance(0.5),
          .request_ecn = random.chance(0.3),
          .congestion = static_cast<Congestion>(random.below(3)),
          .send_buffer = random.chance(0.2) ? static_cast<uint32_t>(4608 + random.below(50'000)) : 0,
          .receive_buffer = random.chance(0.2) ? static_cast<uint32_t>(2304 + random.below(50'000)) : 0};
}

void spoil_path(End& end, Random& random, uint32_t mtu) {
  const double loss = std::array{0.0, 0.001, 0.02, 0.1}[random.below(4)];
  const double reordering = std::array{0.0, 0.01, 0.3}[random.below(3)];
  const bool strips_sack = random.chance(0.1);
  const bool strips_timestamps = random.chance(0.1);
  end.latency = 1us * (10 + random.below(30'000));
  end.time_per_byte = 1ns * random.below(100);
  end.most_queueing = 1ms * (1 + random.below(20));
  end.marks_from = 500us;
  end.meddle = [=, &random](Segment& segment) -> Duration {
    EXPECT_LE(segment.wire_size() + kIpHeaderBytes, mtu);
    if (segment.flags == kSyn || segment.flags == (kSyn | kEce | kCwr)) {
      segment.sack_permitted &= !strips_sack;
      segment.has_timestamps &= !strips_timestamps;
    }
    if (random.chance(loss)) {
      return kForever;
    }
    return 1us * (random.chance(reordering) ? random.below(20'000) : 0);
  };
}

void transfer_at_random(uint64_t seed, bool runs_out_of_memory) {
  Random random(seed, "transfer");
  const uint32_t mtu = random.chance(0.1) ? 65536 : kEthernetMtu;
  const Options client_options = random_options(random);
  Pair pair(client_options, random_options(random), mtu);
  Copier up(pair.client, random.below(500'000), random);
  Copier down(pair.server, random.below(500'000), random);
  for (Copier* copier : {&up, &down}) {
    copier->largest_write = random.chance(0.3) ? 500 : 100'000;
    copier->reading_chance = random.chance(0.3) ? 0.02 : 1;
  }
  spoil_path(pair.client, random, mtu);
  spoil_path(pair.server, random, mtu);

  pair.client.tcp.connect(pair.now);
  while (std::max(up.finished_at, down.finished_at) == kNever && pair.now < kStart + 2h) {
    for (End* end : {&pair.client, &pair.server}) {
      end->has_room = random.chance(0.9);
      if (runs_out_of_memory && random.chance(0.2)) {
        end->has_memory = random.chance(0.5);
      }
      end->tcp.resume(pair.now);
      end->program();
    }
    pair.run_for(10ms);
  }
  ASSERT_EQ(down.received.size(), up.text.size());
  ASSERT_EQ(up.received.size(), down.text.size());
  ASSERT_TRUE(down.received == up.text && up.received == down.text);
  for (End* end : {&pair.client, &pair.server}) {
    end->has_room = true;
    end->tcp.resume(pair.now);
  }
  pair.run_for(1h);
  for (End* end : {&pair.client, &pair.server}) {
    ASSERT_EQ(end->tcp.state(), State::kClosed);
    ASSERT_EQ(end->tcp.next_deadline(), kNever);
  }
}

TEST(Transfer, EveryByteArrivesInOrderWhateverThePathDoes) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(transfer_at_random(seed, false));
  }
}

TEST(Transfer, EveryByteArrivesInOrderThoughReceiversRunOutOfMemory) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(transfer_at_random(seed, true));
  }
}

// Sends `size` bytes through a 100 Mbit/s bottleneck, and returns the share of it that they used.
double use_of_bottleneck(Pair& pair, size_t size) {
  Random random(1, "bulk");
  Copier up(pair.client, size, random);
  const Copier down(pair.server, 0, random);
  pair.client.time_per_byte = 80ns;
  pair.client.tcp.connect(pair.now);
  pair.run_for(50s);
  EXPECT_TRUE(down.received == up.text);
  return static_cast<double>(size * 80) / static_cast<double>(to_ns(down.finished_at));
}

TEST(Transfer, BuffersGrowToFillALongPath) {
  Pair pair;
  pair.client.latency = pair.server.latency = 40ms;
  EXPECT_GT(use_of_bottleneck(pair, 60'000'000), 0.8);
  EXPECT_GT(pair.server.tcp.receive_buffer_size(), 2'000'000);
  EXPECT_GT(pair.client.tcp.send_buffer_size(), 2'000'000);
  EXPECT_EQ(pair.client.retransmits, 0);
}

TEST(Transfer, BuffersGrowOnAPathTooShortForTimestamps) {
  Pair pair;
  pair.client.latency = pair.server.latency = 100us;
  EXPECT_GT(use_of_bottleneck(pair, 3'000'000), 0.95);
  EXPECT_GT(pair.server.tcp.receive_buffer_size(), 2 * kDefaultReceiveBuffer);
}

// The numbers are from a trace of Linux 6.12.
TEST(Transfer, AcknowledgesEachSegmentAtFirstAndOpensTheWindowAfterOneIsRead) {
  Pair pair;
  pair.client.latency = pair.server.latency = 50us;
  pair.client.time_per_byte = 1ns;
  // In that trace the data followed the handshake at once.
  pair.client.tcp.connect(pair.now);
  pair.run_for(101us);
  pair.server.sent.clear();
  pair.server.program = [&] { static_cast<void>(pair.server.receive()); };
  pair.client.program = [&] { static_cast<void>(pair.client.send(segments(100))); };
  pair.client.program();
  pair.run_for(1ms);
  std::vector<size_t> acknowledged;
  for (const Sent& sent : pair.server.sent) {
    acknowledged.push_back((sent.fields.acknowledgement - pair.server.sent[0].fields.acknowledgement) / kFull + 1);
  }
  std::vector<size_t> expected;
  for (size_t count = 1; count <= 50; count += count < 24 || count >= 46 ? 1 : 2) {
    expected.push_back(count);
  }
  acknowledged.resize(expected.size());
  EXPECT_EQ(acknowledged, expected);
}

TEST(Transfer, AFullQueueCausesNoTimeout) {
  for (const Congestion congestion : {Congestion::kCubic, Congestion::kReno}) {
    Pair pair({.congestion = congestion});
    pair.client.most_queueing = 10ms;
    EXPECT_GT(use_of_bottleneck(pair, 30'000'000), 0.9);
    EXPECT_GT(pair.client.retransmits, 0);
    EXPECT_EQ(pair.client.timeouts, 0);
  }
}

TEST(Transfer, DctcpKeepsTheQueueShortAndLosesNothing) {
  Pair pair({.congestion = Congestion::kDctcp}, {.congestion = Congestion::kDctcp});
  pair.client.latency = pair.server.latency = 2ms;
  pair.client.marks_from = 1ms;
  pair.client.most_queueing = 10ms;
  EXPECT_NEAR(use_of_bottleneck(pair, 30'000'000), 0.85, 0.025) << "Linux reaches 0.85 on such a path";
  EXPECT_EQ(pair.client.retransmits, 0);
  EXPECT_LT(pair.client.info<tcp_info>().tcpi_rtt, 6000);
}

}  // namespace
}  // namespace simclock::tcp
