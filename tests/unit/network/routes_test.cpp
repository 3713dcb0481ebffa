#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.h"
#include "network/flow_hash.h"
#include "network/packed_routes.h"
#include "network/partitions.h"
#include "network/route_table.h"
#include "network/routing/blocks.h"
#include "unit/network/sketch.h"

namespace simclock::network {
namespace {

using scenario::RouterId;
using testing::Sketch;

struct Routed {
  const scenario::Scenario& scenario;
  GuestOrder order = order_guests(scenario);
  LinkStates states{scenario};
  RouteTable table{scenario, order, states};

  [[nodiscard]] std::vector<PortId> choices(StateId state, RouterId router, GuestId to) const {
    if (table.versions(router).empty()) {
      return {};
    }
    const auto ports = table.choices(router, state, order.ranks[to]);
    return {ports.begin(), ports.end()};
  }

  [[nodiscard]] std::vector<PortId> path(Duration at, GuestId from, GuestId to, uint32_t flow) const {
    const PortNumbering numbering(scenario);
    std::vector<PortId> ports = {numbering.uplink(from)};
    while (!numbering.is_downlink(ports.back())) {
      const RouterId router = numbering.far_router(ports.back());
      const auto equal = choices(states.at(kStart + at), router, to);
      ports.push_back(equal.at(choose_port(router, flow, equal.size())));
    }
    EXPECT_EQ(ports.back(), numbering.downlink(to));
    return ports;
  }
};

TEST(Routes, FlowsUseEveryEqualPathOfAFatTree) {
  Sketch sketch;
  for (const auto edge : sketch.fat_tree(6)) {
    sketch.guest(edge);
  }
  const Routed routed{sketch.scenario};
  std::set<std::vector<PortId>> between_pods;
  for (uint32_t flow = 0; flow < 200; ++flow) {
    between_pods.insert(routed.path(0s, 0, 17, flow));
    EXPECT_EQ(routed.path(0s, 0, 1, flow).size(), 4);
  }
  EXPECT_EQ(between_pods.size(), 9);
  EXPECT_EQ(between_pods.begin()->size(), 6);
}

TEST(Routes, FollowALinkFailureAfterReconverging) {
  Sketch sketch;
  const auto a = sketch.router();
  const auto b = sketch.router();
  const auto detour = sketch.router();
  const auto direct = sketch.link(a, b, {.latency = 3ms});
  sketch.link(a, detour, {.latency = 2ms});
  const auto last = sketch.link(detour, b, {.latency = 2ms});
  sketch.guest(a);
  sketch.guest(b);
  sketch.change(kStart + 1s, direct, {.down = true});
  sketch.change(kStart + 2s, last, {.down = true});
  const Routed routed{sketch.scenario};
  EXPECT_EQ(routed.path(1050ms - 1ns, 0, 1, 0).size(), 3);
  EXPECT_EQ(routed.path(1050ms, 0, 1, 0).size(), 4);
  EXPECT_TRUE(routed.states.connects(routed.states.at(kStart + 2050ms - 1ns), 0, 1));
  EXPECT_FALSE(routed.states.connects(routed.states.at(kStart + 2050ms), 0, 1));
}

TEST(Routes, AFlappingLinkMakesOneMoreStateAndTouchesOnlyItsOwnRouters) {
  Sketch sketch;
  for (const auto edge : sketch.fat_tree(4)) {
    sketch.guest(edge);
  }
  const auto spare = sketch.link(0, sketch.router());
  sketch.link(0, sketch.scenario.network.links[spare].b);
  sketch.guest(sketch.scenario.network.links[spare].b);
  for (int flap = 1; flap < 100; ++flap) {
    sketch.change(kStart + flap * 1s, spare, {.down = flap % 2 == 1});
  }
  const Routed routed{sketch.scenario};
  EXPECT_EQ(routed.states.count(), 2);
  for (RouterId router = 1; router + 1 < sketch.scenario.network.routers.size(); ++router) {
    EXPECT_EQ(routed.table.versions(router).size(), 1);
  }
}

// Few distinct latencies make many ties; few extra links leave bridges, and failures then split the network.
scenario::Scenario random_network(uint64_t seed) {
  Random random(seed, "network");
  const uint64_t latencies = 1 + random.below(4);
  const auto spec = [&](double chance_down) {
    return scenario::LinkSpec{.latency = Duration{random.below(latencies)} * 5, .down = random.chance(chance_down)};
  };
  Sketch sketch;
  const uint32_t routers = 2 + random.below(40);
  sketch.router();
  for (uint32_t router = 1; router < routers; ++router) {
    sketch.link(sketch.router(), router - 1 - random.below(std::min(router, 5U)), spec(0.03));
  }
  for (uint32_t extra = random.below(2 * routers); extra > 0; --extra) {
    const uint32_t router = 1 + random.below(routers - 1);
    sketch.link(router, router - 1 - random.below(random.chance(0.1) ? router : std::min(router, 4U)), spec(0.03));
  }
  for (Instant at = kStart + 1s; at < kStart + 12s; at += random.below(2) * 1s) {
    sketch.change(at, random.below(sketch.scenario.network.links.size()), spec(0.6));
  }
  for (uint32_t guests = 1 + random.below(12); guests > 0; --guests) {
    sketch.guest(random.below(routers));
  }
  return sketch.scenario;
}

// The links that are up at an instant, searched afresh and whole.
class PlainSearch {
 public:
  PlainSearch(const scenario::Scenario& scenario, Instant at, GuestId to) : scenario_(scenario), to_(to) {
    for (const auto& link : scenario.network.links) {
      specs_.push_back(scenario.network.specs[link.spec]);
    }
    for (const auto& change : scenario.network.changes) {
      specs_[change.link] = change.at <= at ? scenario.network.specs[change.spec] : specs_[change.link];
    }
    distances_.assign(scenario.network.routers.size(), kForever);
    distances_[scenario.guests[to].router] = 0ns;
    for (std::vector<Duration> before; before != distances_;) {
      before = distances_;
      for (PortId port = 0; port < 2 * specs_.size(); ++port) {
        Duration& distance = distances_[numbering_.far_router(port ^ 1)];
        distance = std::min(distance, through(port));
      }
    }
  }

  [[nodiscard]] bool reaches(RouterId from) const { return distances_[from] != kForever; }

  [[nodiscard]] std::vector<PortId> choices(RouterId router) const {
    if (router == scenario_.guests[to_].router) {
      return {numbering_.downlink(to_)};
    }
    std::vector<PortId> found;
    for (PortId port = 0; port < 2 * specs_.size(); ++port) {
      if (numbering_.far_router(port ^ 1) == router && through(port) == distances_[router]) {
        found.push_back(port);
      }
    }
    return found;
  }

 private:
  [[nodiscard]] Duration through(PortId port) const {
    const auto& spec = specs_[port / 2];
    return spec.down ? kForever : distances_[numbering_.far_router(port)] + std::max(spec.latency, 1ns);
  }

  const scenario::Scenario& scenario_;
  PortNumbering numbering_{scenario_};
  GuestId to_;
  std::vector<scenario::LinkSpec> specs_;
  std::vector<Duration> distances_;
};

// Those that a guest's packet can come to, if the state may change at every hop.
std::set<RouterId> routers_on_any_way(const Routed& routed, GuestId to) {
  const PortNumbering numbering(routed.scenario);
  std::set<RouterId> found;
  std::vector<RouterId> waiting;
  std::ranges::transform(routed.scenario.guests, std::back_inserter(waiting), &scenario::Guest::router);
  for (size_t next = 0; next < waiting.size(); ++next) {
    const bool is_new = found.insert(waiting[next]).second;
    for (StateId state = 0; is_new && state < routed.states.count(); ++state) {
      for (const PortId port : routed.choices(state, waiting[next], to)) {
        waiting.push_back(numbering.far_router(port));
      }
    }
  }
  return found;
}

void expect_as_plain_search(const Routed& routed, Instant at, GuestId to) {
  const PlainSearch plain(routed.scenario, at, to);
  const StateId state = routed.states.at(at + routed.scenario.network.reconverge);
  const std::set<RouterId> used = routers_on_any_way(routed, to);
  for (RouterId router = 0; router < routed.scenario.network.routers.size(); ++router) {
    ASSERT_EQ(routed.states.connects(state, router, routed.scenario.guests[to].router), plain.reaches(router));
    ASSERT_EQ(routed.choices(state, router, to).empty(), !used.contains(router)) << "router " << router;
    if (used.contains(router) && plain.reaches(router)) {
      ASSERT_EQ(routed.choices(state, router, to), plain.choices(router)) << "router " << router;
    }
  }
}

TEST(Routes, AreThoseOfAPlainSearchInEveryState) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const scenario::Scenario scenario = random_network(seed);
    const Routed routed{scenario};
    for (Instant at = kStart; at < kStart + 12s; at += 1s) {
      for (GuestId to = 0; to < scenario.guests.size(); ++to) {
        ASSERT_NO_FATAL_FAILURE(expect_as_plain_search(routed, at, to)) << "seed " << seed;
      }
    }
  }
}

TEST(Routes, ThroughAContractedMeshAreThoseOfAPlainSearch) {
  constexpr uint32_t kSide = 33;
  Random random(1, "mesh");
  Sketch sketch;
  sketch.mesh(kSide, [&] { return Duration{random.below(4)}; });
  for (int guest = 0; guest < 20; ++guest) {
    sketch.guest(random.below(uint64_t{kSide} * kSide));
    sketch.change(kStart + 1s, random.below(sketch.scenario.network.links.size()), {.down = true});
  }
  const Routed routed{sketch.scenario};
  ASSERT_TRUE(find_blocks(sketch.scenario, routed.order, routed.states).at(0).contraction);
  for (GuestId to = 0; to < sketch.scenario.guests.size(); ++to) {
    ASSERT_NO_FATAL_FAILURE(expect_as_plain_search(routed, kStart + to % 2 * 1s, to));
  }
}

TEST(Routes, UnpackedForSomeRoutersGiveEveryPacketTheSameChoices) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const scenario::Scenario scenario = random_network(seed);
    const Routed routed{scenario};
    std::vector<bool> wanted(scenario.network.routers.size(), true);
    wanted[0] = false;
    const RouteTable unpacked = PackedRoutes(routed.table).unpack(wanted);
    EXPECT_TRUE(unpacked.versions(0).empty());
    for (RouterId router = 1; router < wanted.size(); ++router) {
      for (StateId state = 0; state < routed.states.count(); ++state) {
        for (GuestId to = 0; to < scenario.guests.size(); ++to) {
          const std::vector<PortId> expected = routed.choices(state, router, to);
          ASSERT_TRUE(expected.empty() ||
                      std::ranges::equal(unpacked.choices(router, state, routed.order.ranks[to]), expected));
        }
      }
    }
  }
}

TEST(GuestOrder, PutsNearGuestsTogetherAndMeasuresTheGaps) {
  Sketch sketch;
  sketch.router();
  sketch.link(0, sketch.router(), {.latency = 5ms});
  for (const scenario::RouterId router : {1, 0, 1, 0}) {
    sketch.guest(router);
  }
  const GuestOrder order = order_guests(sketch.scenario);
  EXPECT_EQ(order.guests, (std::vector<GuestId>{1, 3, 0, 2}));
  EXPECT_EQ(order.gap_before, (std::vector<Duration>{kForever, 20us, 5020us, 20us}));
}

TEST(Partitions, SeparateOnlyDifferentSidesWhileInForce) {
  Sketch sketch;
  for (int guest = 0; guest < 4; ++guest) {
    sketch.guest(0);
  }
  sketch.scenario.network.partitions = {{at_ns(10), at_ns(20), {{0}, {1, 2}}}, {at_ns(30), kNever, {{0}, {1}}, true}};
  const events::Decisions decisions(sketch.scenario, {});
  const PartitionSides sides(sketch.scenario);
  const Partitions partitions(sides, decisions);
  EXPECT_TRUE(partitions.separate(2, 0, std::nullopt, at_ns(10)));
  EXPECT_FALSE(partitions.separate(2, 0, std::nullopt, at_ns(20)));
  EXPECT_FALSE(partitions.separate(1, 2, std::nullopt, at_ns(15)));
  EXPECT_FALSE(partitions.separate(3, 0, std::nullopt, at_ns(15)));
  EXPECT_TRUE(partitions.separate(0, 1, std::nullopt, at_ns(30)));
  EXPECT_FALSE(partitions.separate(1, 0, std::nullopt, at_ns(30)));
}

}  // namespace
}  // namespace simclock::network
