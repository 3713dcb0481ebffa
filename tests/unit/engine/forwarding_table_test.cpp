#include "engine/worker/forwarding_table.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "engine/planner.h"
#include "scenario/load.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

using network::PortId;

// With so many guests, the middle routers' rules are indexed and the outer ones' are searched.
scenario::Scenario mesh_with_failures() {
  constexpr uint64_t kSide = 14;
  Random random(1, "mesh");
  testing::Sketch sketch;
  sketch.mesh(kSide, [&] { return 100us * (1 + random.below(3)); });
  for (int guest = 0; guest < 300; ++guest) {
    sketch.guest(random.below(kSide * kSide));
  }
  for (Instant at = kStart + 1s; at < kStart + 4s; at += 1s) {
    sketch.change(at, random.below(sketch.scenario.network.links.size()), {.down = true});
  }
  return sketch.scenario;
}

class CompiledWorker {
 public:
  CompiledWorker(const scenario::Scenario& scenario, const HostLayout& layout, WorkerId worker)
      : forwarding_table_(scenario, layout, worker), ports_(forwarding_table_.take_ports()) {}

  [[nodiscard]] PortId after(PortId port, const network::Transit& packet) const {
    const ForwardingTable::Hop hop = forwarding_table_.next(ports_.at(forwarding_table_.index_of(port)).second, packet);
    return hop.is_exit ? forwarding_table_.exit(hop).port : ports_.at(hop.index).first;
  }

 private:
  ForwardingTable forwarding_table_;
  std::vector<std::pair<PortId, ForwardingTable::ForwardingEntry>> ports_;
};

TEST(ForwardingTable, SendEveryPacketTheWayThatTheRouteTableDoes) {
  const scenario::Scenario scenario = mesh_with_failures();
  const Plan plan = Planner(scenario).plan({.hosts = {{.cores = 4}}});
  ASSERT_GT(plan.workers.size(), 1);
  const HostLayout layout(scenario, plan);
  std::vector<CompiledWorker> workers;
  workers.reserve(plan.workers.size());
  for (WorkerId worker = 0; worker < plan.workers.size(); ++worker) {
    workers.emplace_back(scenario, layout, worker);
  }
  const network::RouteTable routes(scenario, layout.order, layout.link_states);
  const network::PortNumbering numbering(scenario);
  const size_t guests = scenario.guests.size();
  Random random(1, "packets");
  for (uint32_t flow = 0; flow < 20'000; ++flow) {
    const GuestId source = random.below(guests);
    const GuestId destination = (source + 1 + random.below(guests - 1)) % guests;
    const network::Transit packet{
        .destination = layout.order.ranks[destination], .flow = flow, .link_state = flow % layout.link_states.count()};
    for (PortId port = numbering.uplink(source); port != numbering.downlink(destination);) {
      const scenario::RouterId router = numbering.far_router(port);
      const auto equal = routes.choices(router, packet.link_state, packet.destination);
      port = workers[layout.ports[port].worker].after(port, packet);
      ASSERT_EQ(port, equal[network::choose_port(router, flow, equal.size())]);
    }
  }
}

// The port from c to d spaces its background by a copy of the cued link, though neither of its routers is on that.
TEST(ForwardingTable, LetsNoPacketRunAheadThroughAPortThatMustKnowACue) {
  const auto runs_ahead = [](const std::string& trigger) {
    const scenario::Scenario scenario = scenario::parse_scenario(R"(
duration: 1s
network:
  routers: [a, b, c, d]
  links: [{between: [a, b], bandwidth: 100Mbps}, {between: [b, c], latency: 60ms}, {between: [c, d], bandwidth: 100Mbps}]
  background: [{between: [a, d], rate: 40Mbps, one_way: true}]
guests: {sender: {at: a, run: /bin/true}, receiver: {at: d, run: /bin/true}}
events: [{link: [a, b], set: {bandwidth: 50Mbps}, )" + trigger + "}]");
    const HostLayout layout(scenario, Planner(scenario).plan({.hosts = {{.cores = 1}}}));
    const auto ports = ForwardingTable(scenario, layout, 0).take_ports();
    constexpr PortId kFromCToD = 4;
    return bool{
        std::ranges::find(ports, kFromCToD, [](const auto& port) { return port.first; })->second.has_one_feeder};
  };
  EXPECT_TRUE(runs_ahead("at: 500ms"));
  EXPECT_FALSE(runs_ahead("when: {printed: halfway, by: sender}"));
}

}  // namespace
}  // namespace simclock::engine
