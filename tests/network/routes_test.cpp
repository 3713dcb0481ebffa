#include "network/routes.h"

#include <gtest/gtest.h>

#include <set>

#include "network/partitions.h"
#include "network/sketch.h"

namespace simclock::network {
namespace {

using testing::Sketch;

std::vector<PortId> path(const Sketch& sketch, const GuestOrder& order, const RouteTable& table, GuestId from,
                         GuestId to, uint32_t flow) {
  const PortNumbering numbering(sketch.scenario);
  std::vector<PortId> ports = {numbering.uplink(from)};
  while (!numbering.is_downlink(ports.back())) {
    ports.push_back(table.next_port(numbering.far_router(ports.back()), order.ranks[to], flow));
  }
  EXPECT_EQ(ports.back(), numbering.downlink(to));
  return ports;
}

TEST(Routes, FlowsUseEveryEqualPathOfAFatTree) {
  Sketch sketch;
  for (const auto edge : sketch.fat_tree(6)) {
    sketch.guest(edge);
  }
  const GuestOrder order = order_guests(sketch.scenario);
  const Routes routes(sketch.scenario, order);
  std::set<std::vector<PortId>> between_pods;
  for (uint32_t flow = 0; flow < 200; ++flow) {
    between_pods.insert(path(sketch, order, routes.tables()[0], 0, 17, flow));
    EXPECT_EQ(path(sketch, order, routes.tables()[0], 0, 1, flow).size(), 4);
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
  const GuestOrder order = order_guests(sketch.scenario);
  const Routes routes(sketch.scenario, order);
  const auto table = [&](Duration at) -> const RouteTable& { return routes.tables()[routes.table_at(kStart + at)]; };
  EXPECT_EQ(path(sketch, order, table(1050ms - 1ns), 0, 1, 0).size(), 3);
  EXPECT_EQ(path(sketch, order, table(1050ms), 0, 1, 0).size(), 4);
  EXPECT_TRUE(table(2050ms).choices(a, order.ranks[1]).empty());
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
  const Partitions partitions(sketch.scenario);
  EXPECT_TRUE(partitions.separate(2, 0, at_ns(10)));
  EXPECT_FALSE(partitions.separate(2, 0, at_ns(20)));
  EXPECT_FALSE(partitions.separate(1, 2, at_ns(15)));
  EXPECT_FALSE(partitions.separate(3, 0, at_ns(15)));
  EXPECT_TRUE(partitions.separate(0, 1, at_ns(30)));
  EXPECT_FALSE(partitions.separate(1, 0, at_ns(30)));
}

}  // namespace
}  // namespace simclock::network
