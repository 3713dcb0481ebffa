#include "engine/planner.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "base/serialize.h"
#include "engine/plan/cost_model.h"
#include "engine/plan/plan_layout.h"
#include "guest/guest.h"
#include "network/guest_order.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

using testing::Sketch;

PlanRequest hosts(uint32_t count, uint32_t cores) {
  PlanRequest request;
  for (uint32_t host = 0; host < count; ++host) {
    request.hosts.push_back({.cores = cores, .machine = host});
  }
  return request;
}

std::set<uint32_t> hosts_used(const Plan& plan) {
  std::set<uint32_t> used;
  for (const auto& worker : plan.workers) {
    used.insert(worker.host);
  }
  return used;
}

// Fat trees, each 500 µs from one hub.
Sketch metro(int sites, int guests_an_edge) {
  Sketch sketch;
  const auto hub = sketch.router();
  for (int site = 0; site < sites; ++site) {
    const auto border = sketch.router();
    sketch.link(border, hub, {.latency = 500us});
    for (const auto edge : sketch.fat_tree(4, border)) {
      for (int guest = 0; guest < guests_an_edge; ++guest) {
        sketch.guest(edge);
      }
    }
  }
  return sketch;
}

TEST(Planner, GivesAFatTreesWholePathToTheCut) {
  Sketch sketch;
  for (const auto edge : sketch.fat_tree(8)) {
    sketch.guest(edge);
  }
  const Plan plan = Planner(sketch.scenario).plan(hosts(4, 1));
  EXPECT_EQ(plan.workers.size(), 4);
  EXPECT_GE(plan.lookahead_between_hosts, 24us);
}

TEST(Planner, KeepsPodsWholeHoweverLargeTheWindow) {
  Sketch sketch{{.window = 10ms}};
  for (const auto edge : sketch.fat_tree(8)) {
    sketch.guest(edge);
  }
  EXPECT_GE(Planner(sketch.scenario).plan(hosts(1, 6)).lookahead_between_workers, 24us);
}

TEST(Planner, StartsWideOnQuietCoresAndThenGoesByTheLoad) {
  Sketch sketch;
  for (const auto edge : sketch.fat_tree(8)) {
    sketch.guest(edge);
  }
  const Planner planner(sketch.scenario);
  PlanRequest request = hosts(1, 32);
  EXPECT_EQ(planner.plan(request).workers.size(), 8);
  request.hosts[0].busy_cores = 28;
  EXPECT_EQ(planner.plan(request).workers.size(), 4);
  request.guest_load.assign(sketch.scenario.guests.size(), 0.001);
  EXPECT_EQ(planner.plan(request).workers.size(), 1);
  request.guest_load.assign(sketch.scenario.guests.size(), 1);
  EXPECT_EQ(planner.plan(request).workers.size(), 4);
  request.hosts[0].busy_cores = 32;
  EXPECT_EQ(planner.plan(request).workers.size(), 1);
}

// Servers in ten racks, and on one more leaf 4 loaders and then the clients.
Sketch store_in_racks(int servers, int clients) {
  Sketch sketch;
  const std::array spines{sketch.router(), sketch.router(), sketch.router(), sketch.router()};
  std::vector<scenario::RouterId> leaves;
  for (int leaf = 0; leaf < 11; ++leaf) {
    leaves.push_back(sketch.router());
    std::ranges::for_each(spines, [&](auto spine) { sketch.link(leaves.back(), spine); });
  }
  for (int guest = 0; guest < servers + 4 + clients; ++guest) {
    scenario::Guest& added = sketch.guest(leaves[guest < servers ? guest % 10 : 10]);
    added.group = guest < servers ? "server" : guest < servers + 4 ? "loader" : "client";
    added.processes = {{.arguments = {added.group}}};
  }
  return sketch;
}

// The most that any worker has.
ptrdiff_t most_of(std::string_view group, const Sketch& sketch, const Plan& plan) {
  ptrdiff_t most = 0;
  for (const WorkerSummary& worker : plan.workers) {
    most = std::max(most, std::ranges::count(worker.guests, group, [&](GuestId guest) -> std::string_view {
                      return sketch.scenario.guests[guest].group;
                    }));
  }
  return most;
}

TEST(Planner, DealsEachKindOfAStoresGuestsAmongTheCoresOfOneMachine) {
  const Sketch sketch = store_in_racks(600, 600);
  for (const size_t count : {1, 2}) {
    const Plan plan =
        Planner(sketch.scenario).plan({.hosts = std::vector<HostOffer>(count, {.cores = 32}), .hosts_are_local = true});
    EXPECT_EQ(plan.workers.size(), 28);
    EXPECT_EQ(hosts_used(plan).size(), count);
    EXPECT_LE(most_of("server", sketch, plan), 26);
    EXPECT_LE(most_of("client", sketch, plan), 26);
    EXPECT_EQ(most_of("loader", sketch, plan), 1);
    const std::vector<network::Rank> ranks = network::order_guests(sketch.scenario).ranks;
    for (const WorkerSummary& worker : plan.workers) {
      std::set<uint32_t> slots;
      std::ranges::for_each(worker.guests, [&](GuestId guest) { slots.insert(ranks[guest] % guest::kSlotCount); });
      EXPECT_EQ(slots.size(), worker.guests.size());
    }
  }
}

TEST(Planner, GivesASmallStoreFewOfManyCores) {
  const Plan plan = Planner(store_in_racks(64, 8).scenario).plan(hosts(1, 32));
  EXPECT_GE(plan.workers.size(), 10);
  EXPECT_LE(plan.workers.size(), 14);
}

TEST(Planner, DividesOneHostsFewWorkersAmongLocalHosts) {
  Sketch sketch;
  const auto edges = sketch.fat_tree(32);
  for (size_t guest = 0; guest < 202; ++guest) {
    sketch.guest(edges[guest * edges.size() / 202]);
  }
  const auto plan_for = [&](size_t count) {
    return Planner(sketch.scenario)
        .plan({.hosts = std::vector<HostOffer>(count, {.cores = 32}), .hosts_are_local = true});
  };
  const Plan alone = plan_for(1);
  for (const size_t count : {2, 3, 4}) {
    const Plan plan = plan_for(count);
    EXPECT_EQ(hosts_used(plan).size(), count);
    EXPECT_EQ(plan.workers.size(), alone.workers.size());
    EXPECT_GE(plan.lookahead_between_workers, alone.lookahead_between_workers);
  }
}

TEST(Planner, KeepsTheWholeLookaheadBetweenGuestsOfSplitRacks) {
  const Sketch sketch = store_in_racks(120, 120);
  for (const size_t count : {1, 2}) {
    const Plan plan =
        Planner(sketch.scenario).plan({.hosts = std::vector<HostOffer>(count, {.cores = 32}), .hosts_are_local = true});
    const Lookaheads lookaheads = decode<PlanLayout>(plan.details).lookahead;
    for (WorkerId from = 0; from < plan.workers.size(); ++from) {
      for (const auto& [to, lookahead] : lookaheads.from[from]) {
        const bool is_between_guests = !plan.workers[from].guests.empty() && !plan.workers[to].guests.empty();
        EXPECT_GE(lookahead.least(), is_between_guests ? 20us : 10us) << from << " to " << to;
      }
    }
  }
}

TEST(Planner, PredictsNoMessagesBetweenAFewLocalHosts) {
  const Sketch sketch = store_in_racks(120, 120);
  const auto slowdown = [&](size_t count, bool are_local) {
    return Planner(sketch.scenario)
        .plan({.hosts = std::vector<HostOffer>(count, {.cores = 32}), .hosts_are_local = are_local})
        .predicted_slowdown;
  };
  EXPECT_LT(slowdown(2, true), 1.2 * slowdown(1, true));
  EXPECT_GT(slowdown(2, false), 2 * slowdown(1, true));
}

TEST(Planner, DealsFewOthersToTheWorkerOfAGuestThatIsMeasuredToBeBusy) {
  const Sketch sketch = store_in_racks(120, 120);
  PlanRequest request = hosts(1, 32);
  request.guest_load.assign(sketch.scenario.guests.size(), 1);
  request.guest_load[7] = 40;
  const Plan plan = Planner(sketch.scenario).plan(request);
  for (const WorkerSummary& worker : plan.workers) {
    EXPECT_LE(worker.guests.size(), std::ranges::count(worker.guests, 7) == 1 ? 12 : 45);
  }
  EXPECT_EQ(most_of("loader", sketch, plan), 1);
}

TEST(Planner, KeepsRacksWholeIfTheirGroupsRunTheSameCommands) {
  Sketch sketch;
  for (const auto edge : sketch.fat_tree(8)) {
    for (int guest = 0; guest < 4; ++guest) {
      sketch.guest(edge).group = sketch.scenario.guests.size() < 64 ? "first" : "second";
    }
  }
  EXPECT_GE(Planner(sketch.scenario).plan(hosts(1, 8)).lookahead_between_workers, 24us);
}

TEST(Planner, CutsAtTheLongLinks) {
  const Sketch sketch = metro(4, 3);
  const Plan plan = Planner(sketch.scenario).plan(hosts(4, 4));
  EXPECT_EQ(hosts_used(plan).size(), 4);
  EXPECT_GE(plan.lookahead_between_hosts, 1ms);
}

TEST(Planner, AutoLeavesOutHostsThatWouldSlowTheRun) {
  const Sketch sketch = metro(4, 3);
  PlanRequest request = hosts(4, 4);
  request.placement = Placement::kAuto;
  request.host_round_trip = 3ms;
  EXPECT_EQ(hosts_used(Planner(sketch.scenario).plan(request)).size(), 1);
  request.guest_load.assign(sketch.scenario.guests.size(), 1);
  EXPECT_EQ(hosts_used(Planner(sketch.scenario).plan(request)).size(), 4);
}

// Corvid's shape: metros of five sites, on a ring.
Sketch ring_of_metros(uint32_t metros) {
  Sketch sketch;
  for (uint32_t hub = 0; hub < metros; ++hub) {
    sketch.router();
  }
  for (uint32_t hub = 0; hub < metros; ++hub) {
    sketch.link(hub, (hub + 1) % metros, {.latency = 5ms});
    for (int site = 0; site < 5; ++site) {
      const auto border = sketch.router();
      sketch.link(border, hub, {.latency = 500us});
      for (int guest = 0; guest < 30; ++guest) {
        sketch.guest(border);
      }
    }
  }
  return sketch;
}

PlanRequest distant_hosts(uint32_t count) {
  PlanRequest request = hosts(count, 4);
  request.placement = Placement::kAuto;
  request.host_round_trip = 1ms;
  return request;
}

TEST(Planner, AutoGivesEachMetroOneOfTheFastestHosts) {
  const Sketch sketch = ring_of_metros(8);
  PlanRequest request = distant_hosts(40);
  for (uint32_t host = 0; host < request.hosts.size(); ++host) {
    request.hosts[host].speed = host % 5 == 0 ? 1 + host / 100.0 : 0.9;
  }
  const Plan plan = Planner(sketch.scenario).plan(request);
  EXPECT_EQ(hosts_used(plan), (std::set<uint32_t>{0, 5, 10, 15, 20, 25, 30, 35}));
  EXPECT_GE(plan.lookahead_between_hosts, 5ms);
}

TEST(Planner, LeavesASmallHostsRelayACore) {
  const Sketch sketch = ring_of_metros(8);
  EXPECT_EQ(Planner(sketch.scenario).plan(distant_hosts(8)).workers.size(), 8 * 3);
}

TEST(Planner, AutoPrefersHostsThatDidAShortJobSooner) {
  const Sketch sketch = ring_of_metros(4);
  PlanRequest request = distant_hosts(20);
  for (uint32_t host = 0; host < request.hosts.size(); ++host) {
    request.hosts[host].core_time = host % 5 == 3 ? 20ms : 25ms;
  }
  EXPECT_EQ(hosts_used(Planner(sketch.scenario).plan(request)), (std::set<uint32_t>{3, 8, 13, 18}));
}

TEST(Planner, AutoFindsTheCountThatFitsAmongManyHosts) {
  const Sketch sketch = ring_of_metros(77);
  EXPECT_EQ(hosts_used(Planner(sketch.scenario).plan(distant_hosts(200))).size(), 77);
}

TEST(Planner, AutoKeepsToOneSiteOfACluster) {
  const Sketch sketch = ring_of_metros(8);
  const Planner planner(sketch.scenario);
  PlanRequest request = distant_hosts(12);
  request.hosts[1].round_trip_to_next = 80ms;
  EXPECT_EQ(hosts_used(planner.plan(request)).size(), 8) << "one bad measurement leaves the ring joined";
  request.hosts[5].round_trip_to_next = 80ms;
  EXPECT_EQ(hosts_used(planner.plan(request)), (std::set<uint32_t>{0, 1, 6, 7, 8, 9, 10, 11}));
  request.placement = Placement::kSpread;
  EXPECT_GT(planner.plan(request).predicted_slowdown, 80);
}

TEST(Planner, GivesAHostNoMoreGuestsThanItHasMemoryFor) {
  const Sketch sketch = ring_of_metros(4);
  PlanRequest request = hosts(2, 4);
  request.hosts[0].memory_bytes = 150 * cost::kAssumedGuestBytes;
  request.hosts[1].memory_bytes = 1000 * cost::kAssumedGuestBytes;
  size_t on_the_small_host = 0;
  for (const auto& worker : Planner(sketch.scenario).plan(request).workers) {
    on_the_small_host += worker.host == 0 ? worker.guests.size() : 0;
  }
  EXPECT_EQ(on_the_small_host, 150);
}

TEST(Planner, KeepsLargeGuestsOnEnoughHosts) {
  const Sketch sketch = ring_of_metros(4);
  const Planner planner(sketch.scenario);
  PlanRequest request = hosts(8, 4);
  request.placement = Placement::kAuto;
  request.host_round_trip = 1s;
  for (HostOffer& host : request.hosts) {
    host.memory_bytes = 16'000'000'000;
  }
  EXPECT_EQ(hosts_used(planner.plan(request)).size(), 1);
  request.guests_bytes = 60'000'000'000;
  EXPECT_GE(hosts_used(planner.plan(request)).size(), 4);
}

TEST(Planner, GivesTheBusiestMetroTheFastestHost) {
  const Sketch sketch = ring_of_metros(4);
  PlanRequest request = distant_hosts(4);
  request.hosts[3].speed = 1.4;
  request.guest_load.assign(sketch.scenario.guests.size(), 0.025);
  std::fill_n(request.guest_load.begin(), 150, 0.035);
  for (const auto& worker : Planner(sketch.scenario).plan(request).workers) {
    EXPECT_EQ(worker.host == 3, worker.guests.front() < 150);
  }
}

TEST(Planner, SpreadLeavesOutAStragglerOnlyOnceTheRunIsUnderWay) {
  const Sketch sketch = ring_of_metros(4);
  PlanRequest request = hosts(5, 4);
  request.hosts[2].speed = 0.05;
  const Planner planner(sketch.scenario);
  EXPECT_EQ(hosts_used(planner.plan(request)).size(), 5);
  request.guest_load.assign(sketch.scenario.guests.size(), 0.025);
  EXPECT_EQ(hosts_used(planner.plan(request)), (std::set<uint32_t>{0, 1, 3, 4}));
}

TEST(Planner, SpreadLeavesNoHostWithTwiceTheOthersGuestsAfterALoss) {
  const Sketch sketch = metro(20, 2);
  const Planner planner(sketch.scenario);
  PlanRequest request = hosts(20, 4);
  request.host_round_trip = 1ms;
  EXPECT_EQ(hosts_used(planner.plan(request)).size(), 20);
  request.hosts[3].cores = 0;
  const Plan plan = planner.plan(request);
  std::map<uint32_t, size_t> guests;
  for (const WorkerSummary& worker : plan.workers) {
    guests[worker.host] += worker.guests.size();
  }
  for (const auto& [host, count] : guests) {
    EXPECT_LE(count * guests.size(), 1.5 * sketch.scenario.guests.size());
  }
}

TEST(Planner, PredictsThatAWindowHelpsOnlyWhereCutsAreShort) {
  const auto gain = [](Sketch sketch) {
    const Planner planner(sketch.scenario);
    const double exact = planner.plan(hosts(4, 4)).predicted_slowdown;
    sketch.scenario.window = 1ms;
    return exact / planner.plan(hosts(4, 4)).predicted_slowdown;
  };
  Sketch tree;
  for (const auto edge : tree.fat_tree(8)) {
    tree.guest(edge);
  }
  EXPECT_GT(gain(tree), 5);
  EXPECT_LT(gain(ring_of_metros(4)), 1.1);
}

TEST(Planner, GivesEachSpineAnotherHostHoweverBusyTheGuests) {
  Sketch sketch{{.window = 2ms}};
  const std::array spines{sketch.router(), sketch.router(), sketch.router()};
  PlanRequest request = hosts(6, 4);
  request.host_round_trip = 200us;  // Further apart, each would have copies of them all.
  for (int rack = 0; rack < 3; ++rack) {
    const auto leaf = sketch.router();
    std::ranges::for_each(spines, [&](auto spine) { sketch.link(leaf, spine); });
    for (int guest = 0; guest < 2; ++guest) {
      sketch.guest(leaf);
      request.guest_load.push_back(1 + 2 * rack + guest);
    }
  }
  const Plan plan = Planner(sketch.scenario).plan(request);
  EXPECT_EQ(std::ranges::count_if(plan.workers, [](const WorkerSummary& worker) { return worker.guests.empty(); }), 3);
}

TEST(Planner, GivesASlowHostFewerGuests) {
  const Sketch sketch = metro(12, 1);
  PlanRequest request = hosts(2, 1);
  request.hosts[0].speed = 0.2;
  const Plan plan = Planner(sketch.scenario).plan(request);
  EXPECT_EQ(plan.workers.at(0).guests.size(), 16);
  EXPECT_EQ(plan.workers.at(1).guests.size(), 80);
}

// Its guests are `gap` links apart.
Sketch mesh(Duration shortest, uint32_t gap = 10) {
  constexpr uint32_t kSide = 120;
  Random random(1, "mesh");
  Sketch sketch;
  sketch.mesh(kSide, [&] { return shortest + Duration{random.below(3 * shortest.count())}; });
  for (uint32_t router = 0; router < kSide * kSide; ++router) {
    if (router % kSide % gap == gap / 2 && router / kSide % gap == gap / 2) {
      sketch.guest(router);
    }
  }
  return sketch;
}

double largest_share_of_ports(const Plan& plan) {
  double all = 0;
  std::ranges::for_each(plan.workers, [&](const WorkerSummary& worker) { all += worker.ports; });
  return std::ranges::max(plan.workers, {}, &WorkerSummary::ports).ports / all;
}

void expect_spread_over_four_workers(const Plan& plan) {
  ASSERT_GE(plan.workers.size(), 4);
  const auto [least, most] = std::ranges::minmax(plan.workers, {}, &WorkerSummary::ports);
  EXPECT_LT(most.ports, 3 * least.ports);
  EXPECT_GE(plan.lookahead_between_workers, 8us);
}

TEST(Planner, SpreadsAMeshOfShortLinksOverTheWorkers) {
  const Sketch sketch = mesh(20us);
  expect_spread_over_four_workers(Planner(sketch.scenario).plan(hosts(1, 4)));
}

TEST(Planner, SpreadsAMeshWithFewBusyGuestsOverTheWorkers) {
  const Sketch sketch = mesh(20us, 20);
  PlanRequest request = hosts(1, 4);
  request.guest_load.assign(sketch.scenario.guests.size(), 1);
  expect_spread_over_four_workers(Planner(sketch.scenario).plan(request));
}

TEST(Planner, SpreadsAMeshOverHostsOnlyIfTheyAreNear) {
  const Sketch sketch = mesh(200us);
  const Planner planner(sketch.scenario);
  PlanRequest request = hosts(4, 1);
  request.placement = Placement::kAuto;
  EXPECT_LT(largest_share_of_ports(planner.plan(request)), 0.5);
  request.host_round_trip = 20ms;
  EXPECT_EQ(hosts_used(planner.plan(request)).size(), 1);
}

TEST(Planner, HonoursPinsAndNeverPutsOneSlotTwiceInAWorker) {
  Sketch sketch = metro(2, 130);
  const auto order = network::order_guests(sketch.scenario);
  for (const network::Rank rank : {0U, guest::kSlotCount}) {
    sketch.scenario.guests[order.guests[rank]].host = 1;
  }
  for (auto& guest : sketch.scenario.guests) {
    guest.host = guest.host.value_or(0);
  }
  for (const auto& worker : Planner(sketch.scenario).plan(hosts(2, 1)).workers) {
    std::set<uint32_t> slots;
    for (const GuestId guest : worker.guests) {
      EXPECT_EQ(sketch.scenario.guests[guest].host, worker.host);
      EXPECT_TRUE(slots.insert(order.ranks[guest] % guest::kSlotCount).second);
    }
    EXPECT_LE(worker.guests.size(), 450);
  }
}

}  // namespace
}  // namespace simclock::engine
