// Scenarios in which packets wait for long, on links that events change, against their restored and warmed-up selves.

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/random.h"
#include "cluster/coordinator/resuming/outline.h"
#include "engine/worker/pieces.h"
#include "unit/engine/test_cluster.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

using testing::Sketch;

constexpr Duration kLength = 1500ms;

template <class T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return std::data(choices)[random.below(choices.size())];
}

scenario::LinkSpec draw_link(Random& random, Duration latency) {
  return {.bandwidth = {one_of<uint64_t>(random, {4'000'000, 10'000'000, 100'000'000})},
          .latency = latency,
          .jitter = random.chance(0.2) ? 200us : 0us,
          .loss = random.chance(0.2) ? 0.03 : 0,
          .queue = one_of<scenario::QueueSize>(random, {{4, true}, {10, true}, {6000, false}})};
}

// Sites of a few routers that are close, joined in a line by links that are long, slow and busy.
Sketch draw_sites(uint64_t seed, int bursts_shorter_by = 1) {
  Random random(seed, "sites");
  Sketch sketch{{.duration = kLength, .seed = seed, .window = one_of<Duration>(random, {0us, 0us, 0us, 300us})}};
  sketch.scenario.ends_early = false;
  scenario::Network& network = sketch.scenario.network;
  std::vector<scenario::RouterId> borders;
  for (uint64_t sites = 2 + random.below(2); sites > 0; --sites) {
    const scenario::RouterId border = sketch.router();
    if (!borders.empty()) {
      sketch.link(borders.back(), border, draw_link(random, one_of<Duration>(random, {5ms, 20ms})));
    }
    borders.push_back(border);
    for (uint64_t racks = 1 + random.below(2); racks > 0; --racks) {
      sketch.link(
          border, sketch.router(),
          random.chance(0.3) ? draw_link(random, 300us) : scenario::LinkSpec{.latency = 300us, .queue = {10, true}});
    }
    for (scenario::RouterId router = border; router < network.routers.size(); ++router) {
      scenario::Guest& guest = sketch.guest(router);
      // Some send more than their link can take for a while, and are then silent while their backlog drains.
      // The first never is, so that no run is over before its checkpoint.
      const bool bursts = random.chance(0.5) && router > 0;
      guest.access = {.bandwidth = {bursts ? 2'000'000U : 1'000'000'000U}, .latency = 10us, .queue = {8, true}};
      chatter(guest, bursts ? 100us : 2ms,
              bursts ? (20ms + Duration{random.below(50'000'000)}) / bursts_shorter_by : kLength);
    }
  }
  for (uint32_t port = 0; port < 2 * network.links.size(); ++port) {
    if (random.chance(0.4)) {
      const Instant from = kStart + Duration{random.below(300'000'000)};
      network.background.push_back({port,
                                    from,
                                    random.chance(0.5) ? kNever : from + 600ms,
                                    {one_of<uint64_t>(random, {1'000'000, 9'000'000, 30'000'000})}});
    }
  }
  for (Instant at = kStart + 30ms; at < kStart + 500ms; at += 70ms) {
    const scenario::LinkId link = random.below(network.links.size());
    sketch.change(at, link, draw_link(random, network.specs[network.links[link].spec].latency));
  }
  return sketch;
}

class Backlogs : public ::testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  RestorePoint checkpoint(const scenario::Scenario& scenario, const Plan& plan, Instant at) {
    return TestCluster(scenario, plan, {}, at).checkpoint(at, folder_ / std::to_string(++checkpoints_)).value();
  }

  static Instant foreseen_in(const RestorePoint& point) {
    Instant foreseen = point.at;
    for (const auto& [piece, label] : point.labels) {
      foreseen = std::max(foreseen, label.foreseen_until);
    }
    return foreseen;
  }

  // A real guest waits for room in its queue, but these never do.
  static Instant uplinks_busy_until(const scenario::Scenario& scenario, const RestorePoint& point) {
    Instant busy_until;
    for (const auto& [piece, label] : point.labels) {
      for (const network::PortState& port :
           read_network_piece(std::filesystem::path(point.folder) / network_piece_name(piece)).forwarder.ports) {
        busy_until =
            network::PortNumbering(scenario).is_uplink(port.id) ? std::max(busy_until, port.busy_until) : busy_until;
      }
    }
    return busy_until;
  }

  static Outcome run(const scenario::Scenario& scenario, uint32_t hosts, const std::optional<RestorePoint>& from = {}) {
    return TestCluster(scenario, plan_for(scenario, hosts, 1), from).finish();
  }

 private:
  const std::filesystem::path folder_ = ::testing::TempDir() + "simclock-backlogs-" + std::to_string(getpid());
  int checkpoints_ = 0;
};

class BackloggedSites : public Backlogs, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(BackloggedSites, GoOnFromAnyCheckpointAsTheyWouldHave) {
  const scenario::Scenario scenario = draw_sites(GetParam()).scenario;
  const Outcome alone = run(scenario, 1);
  ASSERT_GT(alone.packets(), 50);
  for (const uint32_t step : {1, 2, 3}) {
    const RestorePoint point = checkpoint(scenario, plan_for(scenario, step, 1), kStart + 200ms * step);
    EXPECT_EQ(run(scenario, 2, point), alone) << "on two hosts, from " << to_ns(point.at);
    EXPECT_EQ(run(scenario, 1 + 2 * (step % 2), point), alone) << "from " << to_ns(point.at);
  }
}

// Two runs that part at 1.4 s.
std::pair<Sketch, Sketch> sound_and_lossy(Sketch first) {
  Sketch second = first;
  const scenario::Network network = first.scenario.network;
  for (scenario::LinkId link = 0; link < network.links.size(); ++link) {
    scenario::LinkSpec spec = network.specs[network.links[link].spec];
    first.change(kStart + 1400ms, link, spec);
    spec.loss = 0.5;
    second.change(kStart + 1400ms, link, spec);
  }
  return {first, second};
}

TEST_P(BackloggedSites, AlwaysShareThePlannedWarmUpIfTheirUplinksDrainInTime) {
  const auto [first, second] = sound_and_lossy(draw_sites(GetParam(), 2));
  const cluster::ScenarioOutline outline(first.scenario);
  const cluster::ScenarioOutline other(second.scenario);
  const Instant planned = outline.common_until(other);
  ASSERT_GT(planned, kStart);
  const RestorePoint point = checkpoint(first.scenario, plan_for(first.scenario, 2, 1), planned);
  EXPECT_TRUE(outline.agrees_until(other, foreseen_in(point)));
  EXPECT_EQ(run(second.scenario, 2, point), run(second.scenario, 1));
}

TEST_P(BackloggedSites, GoOnFromAnotherRunsWarmUpAsTheyWouldHave) {
  const auto [first, second] = sound_and_lossy(draw_sites(GetParam()));
  const cluster::ScenarioOutline outline(first.scenario);
  const cluster::ScenarioOutline other(second.scenario);
  const Instant planned = outline.common_until(other);
  ASSERT_GT(planned, kStart);
  const Outcome alone = run(second.scenario, 1);
  // Later checkpoints than the planned one serve too, unless they say that they looked too far.
  for (const Instant at : {planned, kStart + 1300ms}) {
    const RestorePoint point = checkpoint(first.scenario, plan_for(first.scenario, 2, 1), at);
    const bool serves = outline.agrees_until(other, foreseen_in(point));
    EXPECT_TRUE(at > planned || serves == outline.agrees_until(other, uplinks_busy_until(first.scenario, point)));
    EXPECT_TRUE((at > planned && !serves) || run(second.scenario, 2, point) == alone) << "from " << to_ns(at);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackloggedSites, ::testing::Range<uint64_t>(0, 20));

TEST_F(Backlogs, OfSmallPacketsEndAWarmUpInTime) {
  const auto losing = [](double loss) {
    Sketch sketch{{.duration = 4s}};
    scenario::LinkSpec spec{.bandwidth = {1'000'000}, .latency = 1ms, .queue = {100'000}};
    sketch.router();
    sketch.link(0, sketch.router(), spec);
    chatter(sketch.guest(0), 100us, 4s);
    sketch.scenario.guests[0].processes[0].arguments.emplace_back("small");
    chatter(sketch.guest(1), 1s, 4s);
    spec.loss = loss;
    if (loss > 0) {
      sketch.change(kStart + 3500ms, 0, spec);
    }
    return sketch.scenario;
  };
  const scenario::Scenario lossy = losing(0.5);
  const scenario::Scenario sound = losing(0);
  const cluster::ScenarioOutline outline(sound);
  const cluster::ScenarioOutline other(lossy);
  const Outcome alone = run(lossy, 1);
  const RestorePoint planned = checkpoint(sound, plan_for(sound, 1, 1), outline.common_until(other));
  EXPECT_TRUE(outline.agrees_until(other, foreseen_in(planned)));
  EXPECT_EQ(run(lossy, 1, planned), alone);
  const RestorePoint too_late = checkpoint(sound, plan_for(sound, 1, 1), kStart + 2500ms);
  EXPECT_FALSE(outline.agrees_until(other, foreseen_in(too_late)));
  EXPECT_NE(run(lossy, 1, too_late), alone);
  // The other way round, the port holds packets for the event.
  const RestorePoint early = checkpoint(lossy, plan_for(lossy, 1, 1), other.common_until(outline));
  EXPECT_TRUE(other.agrees_until(outline, foreseen_in(early)));
  EXPECT_EQ(run(sound, 1, early), run(sound, 1));
  EXPECT_FALSE(other.agrees_until(outline, foreseen_in(checkpoint(lossy, plan_for(lossy, 1, 1), kStart + 2500ms))));
}

TEST_F(Backlogs, OfHoursAreSkippedAcrossHosts) {
  Sketch sketch{{.duration = 10min}};
  for (scenario::RouterId router = 0; router < 3; ++router) {
    router == 0 ? void(sketch.router()) : void(sketch.link(router - 1, sketch.router(), {.latency = 1ms}));
    chatter(sketch.guest(router), 1ms, 100ms);
  }
  sketch.scenario.ends_early = false;
  sketch.scenario.guests[0].access.bandwidth = {100};
  const Outcome alone = run(sketch.scenario, 1);
  const Plan plan = plan_for(sketch.scenario, 3, 1);
  ASSERT_EQ(plan.workers.size(), 3);
  TestCluster cluster(sketch.scenario, plan);
  EXPECT_EQ(cluster.finish(), alone);
  // Creeping would take millions.
  EXPECT_LT(cluster.messages(), 100'000);
  EXPECT_EQ(run(sketch.scenario, 2, checkpoint(sketch.scenario, plan, kStart + 1min)), alone);
}

}  // namespace
}  // namespace simclock::engine
