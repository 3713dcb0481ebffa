// A port draws only the background packets that its queue could remember. These hold it to a queue that gets them all.

#include <gtest/gtest.h>

#include <cmath>

#include "network/port.h"
#include "unit/network/sketch.h"

namespace simclock::network {
namespace {

// A full-sized packet takes 1 ms.
constexpr Bandwidth kBandwidth{8 * (kEthernetMtu + kLinkOverheadBytes) * 1000};

class BusyLink {
 public:
  explicit BusyLink(uint64_t queue, uint64_t seed = 1) {
    sketch.scenario.seed = seed;
    sketch.router();
    sketch.link(0, sketch.router(), {.bandwidth = kBandwidth, .latency = 0ns, .queue = {queue, true}});
  }

  void load(double share, Instant from = kStart, Instant until = kNever) {
    const auto rate = static_cast<uint64_t>(share * static_cast<double>(kBandwidth.bits_per_second));
    sketch.scenario.network.background.push_back({0, from, until, {rate}});
  }

  // The milliseconds that a full-sized packet waits, unless it is dropped.
  std::optional<double> probe(Instant at) {
    if (!port_) {
      history_.emplace(sketch.scenario);
      port_.emplace(sketch.scenario, *history_, decisions_, 0);
    }
    EXPECT_FALSE(port_->release(at));
    const Port::Outcome outcome = port_->send(at, packet_, 1, *history_, 0);
    return outcome.fate == Fate::kDelivered ? std::optional(in_seconds(outcome.arrival - at) * 1000 - 1) : std::nullopt;
  }

  void save_and_restore() {
    const PortState state = port_.value().save(0);
    port_.emplace(sketch.scenario, history_.value(), decisions_, 0).restore(state, *history_);
  }

  testing::Sketch sketch;

 private:
  std::optional<LinkHistory> history_;
  events::Decisions decisions_;
  std::optional<Port> port_;
  Bytes packet_ = Bytes(kEthernetMtu);
};

struct Figures {
  double loss = 0;
  double wait = 0;
};

// Probes so far apart that each meets the queue afresh, and all at one phase of a packet's time.
Figures measure(BusyLink& link, int probes) {
  Figures figures;
  for (int probe = 1; probe <= probes; ++probe) {
    const auto wait = link.probe(kStart + probe * 1000s);
    figures.loss += wait ? 0 : 1.0 / probes;
    figures.wait += wait.value_or(0) / probes;
  }
  figures.wait /= 1 - figures.loss;
  return figures;
}

TEST(Background, GivesTheWaitOfPollaczekAndKhinchine) {
  for (const double load : {0.3, 0.6, 0.9}) {
    BusyLink link(200);
    link.load(load);
    const double expected = load / (2 * (1 - load));
    EXPECT_NEAR(measure(link, 3000).wait, expected, 0.12 * expected) << load;
  }
}

TEST(Background, LosesWhatTheLinkCannotCarry) {
  for (const uint64_t queue : {5, 50}) {
    for (const double load : {1.5, 2.0, 5.0, 10.0, 40.0}) {
      BusyLink link(queue);
      link.load(load);
      EXPECT_NEAR(measure(link, 3000).loss, 1 - 1 / load, 0.03) << load << " times, queue " << queue;
    }
  }
}

TEST(Background, AtFullLoadWandersOverTheWholeQueue) {
  BusyLink link(200);
  link.load(1);
  EXPECT_NEAR(measure(link, 150).wait, 100, 15);
}

// Far from full load a long queue is nearly a fluid, whatever its past and future.
TEST(Background, FillsAndDrainsAsAFluidThroughAnyStretches) {
  constexpr double kQueue = 4000;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed, "stretches");
    BusyLink link(kQueue, seed);
    std::vector<std::pair<Instant, double>> expected;
    double waiting = 0;
    for (Instant from = kStart; expected.size() < 4;) {
      const double load = std::array{0.0, 0.3, 0.6, 1.4, 3.0, 11.0}[random.below(6)];
      const Duration length = 500ms * (1 << random.below(7));
      link.load(load, from, from + length);
      from += length;
      waiting = std::clamp(waiting + (load - 1) * in_seconds(length) * 1000, 0.0, kQueue);
      if (random.chance(0.4)) {
        expected.emplace_back(from, waiting);
      }
    }
    for (const auto& [at, packets] : expected) {
      EXPECT_NEAR(link.probe(at).value_or(kQueue), packets, 450) << "seed " << seed << " at " << to_ns(at);
    }
  }
}

TEST(Background, DrainsAtTheBandwidthThatAnEventGives) {
  BusyLink link(1000);
  link.load(0.5);
  link.sketch.change(kStart + 10s, 0, {.bandwidth = {kBandwidth.bits_per_second / 10}, .queue = {1000, true}});
  link.sketch.change(kStart + 100s, 0, {.bandwidth = kBandwidth, .latency = 0ns, .queue = {1000, true}});
  EXPECT_NEAR(link.probe(kStart + 101s).value_or(0), 500, 90);
}

TEST(Background, IsTheSameAfterARestoreOnALinkThatHasChanged) {
  const auto waits = [](bool restores) {
    BusyLink link(300);
    link.load(0.09);
    link.sketch.change(kStart + 1s, 0, {.bandwidth = {kBandwidth.bits_per_second / 10}, .queue = {300, true}});
    std::vector<std::optional<double>> seen;
    for (Instant at = kStart + 2s; at < kStart + 200s; at += 10s) {
      seen.push_back(link.probe(at));
      if (restores) {
        link.save_and_restore();
      }
    }
    return seen;
  };
  EXPECT_EQ(waits(true), waits(false));
}

}  // namespace
}  // namespace simclock::network
