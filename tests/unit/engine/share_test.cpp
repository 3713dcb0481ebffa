#include <fmt/core.h>
#include <gtest/gtest.h>

#include <future>

#include "unit/engine/test_cluster.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

// Of a worker with one site's 200 guests, once it has started.
uint64_t private_kibibytes_among(uint32_t sites) {
  testing::Sketch sketch;
  const auto hub = sketch.router();
  auto& sides = sketch.scenario.network.partitions.emplace_back().sides;
  sides.resize(2);
  for (uint32_t site = 0; site < sites; ++site) {
    const auto border = sketch.router();
    sketch.link(hub, border, {.latency = 1ms});
    const auto edges = sketch.fat_tree(8, border);
    for (uint32_t guest = 0; guest < 200; ++guest) {
      const auto id = static_cast<GuestId>(sketch.scenario.guests.size());
      sides[site % 2].push_back(id);
      for (const auto kind : {scenario::Sign::Kind::kStarted, scenario::Sign::Kind::kReady}) {
        sketch.scenario.signs.push_back({.kind = kind, .guest = id});
      }
      chatter(sketch.guest(edges[guest % edges.size()]), 1s, 1s);
    }
  }
  const HostJob job{.scenario = sketch.scenario,
                    .plan = plan_for(sketch.scenario, sites, 1),
                    .worker_program = CHATTER_WORKER,
                    .hold_at = kStart};
  std::promise<bool> holds;
  HostEngine engine(job, {}, [&](const EngineEvent& event) { holds.set_value(holds_alternative<Holding>(event)); });
  engine.request_hold();
  EXPECT_TRUE(holds.get_future().get());
  std::vector<Pulse> pulses;
  while (pulses.empty()) {
    pulses = engine.take_pulses();
  }
  // Huge pages come and go with the host's luck, so only the heap is weighed.
  const std::string maps = read_file(fmt::format("/proc/{}/smaps", pulses.front().thread));
  const std::string_view key = "Anonymous:";
  return std::stoull(maps.substr(maps.find(key, maps.rfind("[heap]")) + key.size()));
}

TEST(AWorker, HoldsNoMoreForTheGuestsAndRoutersOfOthers) {
  // That is 35 bytes for each further guest. A copy of the scenario would take over a thousand.
  EXPECT_LT(private_kibibytes_among(150), private_kibibytes_among(2) + 1024);
}

}  // namespace
}  // namespace simclock::engine
