#include <gtest/gtest.h>

#include <deque>

#include "base/serialize.h"
#include "engine/sync/relay.h"
#include "unit/engine/test_cluster.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

// Every guest is as far from every other.
scenario::Scenario star_of(uint32_t guests) {
  testing::Sketch sketch{{.duration = 300ms}};
  const auto hub = sketch.router();
  for (uint32_t guest = 0; guest < guests; ++guest) {
    const auto site = sketch.router();
    sketch.link(hub, site, {.latency = 2ms});
    chatter(sketch.guest(site), 20ms, 300ms);
  }
  return sketch.scenario;
}

TEST(AFlatNetwork, NeedsMessagesForItsPacketsAndNotForEachPairOfHosts) {
  constexpr uint64_t kHosts = 32;
  constexpr uint64_t kLookaheads = 300 / 4;
  const scenario::Scenario scenario = star_of(kHosts);
  TestCluster cluster(scenario, plan_for(scenario, kHosts, 1));
  const Outcome outcome = cluster.finish();
  EXPECT_EQ(outcome, TestCluster(scenario, plan_for(scenario, 1, 1)).finish());
  // Each host would write to 31 others, at least once in each lookahead.
  EXPECT_LT(cluster.messages(), outcome.packets() + 12 * kHosts * kLookaheads);
}

TEST(AFlatNetwork, OfFewOrDistantHostsTellsClocksDirectly) {
  const scenario::Scenario scenario = star_of(32);
  EXPECT_EQ(plan_for(scenario, 8, 1).tree.least_lookahead, kForever);
  PlanRequest request{.host_round_trip = 2ms};
  for (uint32_t host = 0; host < 32; ++host) {
    request.hosts.push_back({.machine = host});
  }
  EXPECT_EQ(Planner(scenario).plan(request).tree.least_lookahead, kForever);
}

// Three relays without workers, of which the first is the tree's root. Messages wait until the test delivers them.
// With a window, they tell each other clocks and no promises.
class Relays : public ::testing::Test {
 protected:
  struct Host {
    Host(const Plan& plan, const PlanLayout& layout, uint32_t host, const Relay::Replays& replays)
        : memory(Exchange::create(plan, host, {})),
          exchange(plan, host, memory),
          relay(exchange, plan, host, layout, Grid(1ns), replays, [] {}) {}

    Exchange::Descriptors memory;
    Exchange exchange;
    Relay relay;
  };

  explicit Relays(bool through_the_tree = false) {
    plan_.tree.least_lookahead = through_the_tree ? plan_.lookahead_between_hosts : kForever;
    for (uint32_t host = 0; host < 3; ++host) {
      start(host, {});
    }
    reach(0, kStart + 3ms);
  }

  void start(uint32_t host, std::optional<network::CheckpointNumber> replays_from) {
    hosts_.erase(host);
    hosts_.try_emplace(host, plan_, layout_, host, Relay::Replays{[] { return 1 << 24; }, replays_from, kStart});
  }
  void replace(uint32_t lost) {
    start(lost, 0);
    for (auto& [host, other] : hosts_) {
      if (host != lost) {
        other.relay.feed(lost, 0, sender(host),
                         [this, from = host](uint32_t to, ByteView message) { hear(from, to, message); });
        links_.erase({host, lost});
        links_.erase({lost, host});
      }
    }
  }
  // Its stand-in is then called off.
  void feed_in_vain(uint32_t from, uint32_t host, const std::function<void()>& meanwhile) {
    hosts_.at(from).relay.feed(host, 0, sender(from), [&](uint32_t, ByteView) { meanwhile(); });
  }
  Exchange& exchange_of(uint32_t host) { return hosts_.at(host).exchange; }
  Relay::Send sender(uint32_t from) {
    return [this, from](uint32_t to, ByteView message) {
      links_[{from, to}].emplace_back(message.begin(), message.end());
    };
  }
  void send_packet_from_1_to_2(size_t times = 1, Duration later = 0ns) {
    const auto port_of = [&](WorkerId worker) -> network::PortId {
      return std::ranges::find(layout_.ports, worker, &PortPlace::worker) - layout_.ports.begin();
    };
    for (; times > 0; --times) {
      const network::Transit packet{
          .at = kStart + 1s + later + 1ns * times, .port = port_of(2), .came_from = port_of(1)};
      hosts_.at(1).exchange.send(0, 1, bytes_of(packet), [] {});
    }
  }
  void reach(uint32_t host, Instant clock) {
    hosts_.at(host).exchange.publish_clock(host, clock);
    hosts_.at(host).relay.tell_peers(sender(host));
  }
  void skip(uint32_t host, Instant until) {
    hosts_.at(host).exchange.raise_idle_until(until);
    hosts_.at(host).relay.tell_peers(sender(host));
  }
  void hear(uint32_t from, uint32_t to, ByteView message) {
    EXPECT_LT(message.size(), 2 * Relay::kBytesOfALoad);
    hosts_.at(to).relay.hear(from, message);
  }
  void hold_back_at_1() {
    Relay& relay = hosts_.at(1).relay;
    relay.set_mute(true);
    relay.tell_peers(sender(1));
    relay.set_mute(false);
  }
  size_t take_packets_at_2() {
    size_t count = 0;
    hosts_.at(2).exchange.receive(0, [&](ByteView) { ++count; });
    return count;
  }
  void deliver(uint32_t from, uint32_t to) {
    for (const Bytes& message : std::exchange(links_[{from, to}], {})) {
      hear(from, to, message);
    }
    hosts_.at(to).relay.tell_peers(sender(to));
  }
  void deliver_through_the_root() {
    deliver(1, 0);
    deliver(0, 2);
  }
  Instant clock_of_1_at_2() { return hosts_.at(2).exchange.board(1).clock.load(); }
  Instant idle_until_at_2() { return hosts_.at(2).exchange.idle_until(); }

 private:
  const scenario::Scenario scenario_ = star_of(3);
  Plan plan_ = plan_for(scenario_, 3, 1);
  const PlanLayout layout_ = decode<PlanLayout>(plan_.details);
  std::map<uint32_t, Host> hosts_;
  std::map<std::pair<uint32_t, uint32_t>, std::deque<Bytes>> links_;
};

TEST_F(Relays, LetASkipSpeakForTheClocksWithinIt) {
  reach(1, kStart + 3ms);
  skip(1, kStart + 50ms);
  reach(1, kStart + 40ms);
  deliver(1, 2);
  EXPECT_EQ(clock_of_1_at_2(), kStart + 3ms);
}

// It takes no skip from others, and would wait for ever.
TEST_F(Relays, TellAStandInThoseClocksThoughTheyBeganAfterIt) {
  reach(1, kStart + 3ms);
  for (const uint32_t host : {2, 1}) {
    replace(host);
    reach(host, kStart + 3ms);
  }
  skip(1, kStart + 50ms);
  reach(1, kStart + 40ms);
  deliver(1, 2);
  EXPECT_EQ(clock_of_1_at_2(), kStart + 40ms);
}

// It skips up to the others' clocks without knowing of the packets that are still on their way between them.
TEST_F(Relays, KeepAStandInsFirstSkipsToItself) {
  send_packet_from_1_to_2();
  reach(1, kStart + 40ms);
  reach(2, kStart + 40ms);
  replace(0);
  skip(0, kStart + 40ms);
  reach(0, kStart + 40ms);
  deliver(0, 2);
  EXPECT_LE(idle_until_at_2(), kStart);
  skip(0, kStart + 60ms);
  reach(0, kStart + 60ms);
  deliver(0, 2);
  EXPECT_EQ(idle_until_at_2(), kStart + 60ms);
}

constexpr size_t kPacketsInALoad = Relay::kBytesOfALoad / sizeof(network::Transit);

TEST_F(Relays, SendABacklogAndAFeedInShortMessages) {
  constexpr size_t kPackets = 5 * kPacketsInALoad + 7;
  send_packet_from_1_to_2(kPackets);
  hold_back_at_1();
  reach(1, kStart + 3ms);
  deliver(1, 2);
  EXPECT_EQ(take_packets_at_2(), kPackets);
  replace(2);
  EXPECT_EQ(take_packets_at_2(), kPackets);
}

TEST_F(Relays, TellAHostThatGoesOnTheNewsThatCameWhileItsStandInWasFed) {
  const auto sighting = events::Sighting::for_sign(kStart + 4ms);
  const News news{.settled = kStart + 5ms};
  send_packet_from_1_to_2(2 * kPacketsInALoad);
  reach(1, kStart + 3ms);
  feed_in_vain(1, 2, [&] {
    exchange_of(1).publish_sighting(0, sighting);
    exchange_of(1).publish_news(1, news);
  });
  reach(1, kStart + 9ms);
  deliver(1, 2);
  ASSERT_EQ(clock_of_1_at_2(), kStart + 9ms);
  EXPECT_EQ(exchange_of(2).sightings().read(0), sighting);
  EXPECT_EQ(exchange_of(2).board(1).news(), news);
}

// More than ride the tree.
constexpr size_t kManyPackets = 200;

class Waybills : public Relays {
 protected:
  Waybills() : Relays(true) {}
};

TEST_F(Waybills, AreNotNeededWhereNoPacketGoes) {
  reach(1, kStart + 3ms);
  deliver_through_the_root();
  EXPECT_EQ(clock_of_1_at_2(), kStart + 3ms);
}

TEST_F(Waybills, AreNotNeededForAFewPacketsWhichRideTheTree) {
  send_packet_from_1_to_2(3);
  reach(1, kStart + 3ms);
  deliver_through_the_root();
  EXPECT_EQ(clock_of_1_at_2(), kStart + 3ms);
  EXPECT_EQ(take_packets_at_2(), 3);
}

TEST_F(Waybills, LetNoDirectClockOvertakeThoseThatRide) {
  send_packet_from_1_to_2(kManyPackets);
  reach(1, kStart + 3ms);
  deliver(1, 2);
  EXPECT_EQ(clock_of_1_at_2(), kNotStarted);
  deliver_through_the_root();
  EXPECT_EQ(clock_of_1_at_2(), kStart + 3ms);
  EXPECT_EQ(take_packets_at_2(), kManyPackets);
}

TEST_F(Waybills, AreNotNeededToSendAgainWhatALostHostHadYetToPassOn) {
  send_packet_from_1_to_2(3);
  reach(1, kStart + 3ms);
  deliver_through_the_root();
  send_packet_from_1_to_2(2, 1ms);
  reach(1, kStart + 6ms);
  reach(2, kStart + 6ms);
  replace(0);
  reach(0, kStart + 6ms);
  deliver(0, 2);
  EXPECT_EQ(take_packets_at_2(), 5);
}

TEST_F(Waybills, KeepAClockBehindItsPackets) {
  send_packet_from_1_to_2(kManyPackets);
  reach(1, kStart);
  reach(1, kStart + 3ms);
  deliver_through_the_root();
  EXPECT_EQ(clock_of_1_at_2(), kNotStarted);
  deliver(1, 2);
  EXPECT_EQ(clock_of_1_at_2(), kStart + 3ms);
}

TEST_F(Waybills, CoverPacketsThatWentAhead) {
  send_packet_from_1_to_2(kPacketsInALoad);
  reach(1, kStart + 3ms);
  deliver_through_the_root();
  EXPECT_EQ(clock_of_1_at_2(), kNotStarted);
  deliver(1, 2);
  EXPECT_EQ(clock_of_1_at_2(), kStart + 3ms);
}

TEST_F(Waybills, OutliveAHostOnTheirWay) {
  send_packet_from_1_to_2(kManyPackets);
  reach(1, kStart + 3ms);
  reach(2, kStart + 3ms);
  replace(0);
  reach(0, kStart + 3ms);
  deliver_through_the_root();
  EXPECT_EQ(clock_of_1_at_2(), kNotStarted);
}

TEST_F(Waybills, OfALostHostAreNotSettledByAStandInThatIsStillBehind) {
  reach(2, kStart);
  deliver(2, 0);
  send_packet_from_1_to_2(kManyPackets);
  reach(1, kStart);
  reach(1, kStart + 3ms);
  deliver_through_the_root();
  replace(1);
  reach(1, kStart + 1ms);
  deliver(1, 2);
  deliver_through_the_root();
  EXPECT_EQ(clock_of_1_at_2(), kStart + 1ms);
}

}  // namespace
}  // namespace simclock::engine
