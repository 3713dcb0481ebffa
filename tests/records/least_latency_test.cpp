#include "records/analysis/audit/least_latency.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "records/story.h"

namespace simclock::records {
namespace {

using scenario::RouterId;
using Distances = std::vector<std::vector<Duration>>;

// Two layers, with few kinds of link and some links missing, so that some routers are twins and others nearly so.
scenario::Network random_fabric(Random& random) {
  constexpr RouterId kSpines = 3, kRouters = 9;
  scenario::Network network{
      .routers = std::vector<std::string>(kRouters),
      .specs = {{.bandwidth = {1'000'000'000}, .latency = 1us}, {.bandwidth = {1'000'000'000}, .latency = 7us}}};
  for (RouterId spine = 0; spine < kSpines; ++spine) {
    for (RouterId leaf = kSpines; leaf < kRouters; ++leaf) {
      if (!random.chance(0.15)) {
        network.links.push_back({spine, leaf, random.chance(0.15) ? 1U : 0U});
      }
    }
  }
  return network;
}

Distances floyd_warshall(const scenario::Network& network) {
  const size_t routers = network.routers.size();
  Distances distances(routers, std::vector(routers, Duration{1h}));
  for (const auto& [a, b, spec] : network.links) {
    distances[a][b] = distances[b][a] =
        network.specs[spec].latency + link_time(network.specs[spec].bandwidth, kIpHeaderBytes);
  }
  for (size_t via = 0; via < routers; ++via) {
    distances[via][via] = 0ns;
    for (size_t from = 0; from < routers; ++from) {
      for (size_t to = 0; to < routers; ++to) {
        distances[from][to] = std::min(distances[from][to], distances[from][via] + distances[via][to]);
      }
    }
  }
  return distances;
}

TEST(LeastLatency, IsExactBetweenAnyTwoRoutersOfAFabric) {
  const ResultsFolder folder(make_story());
  SavedRun run(folder.path);
  Random random(1, "fabrics");
  for (int round = 0; round < 200; ++round) {
    run.scenario.network = random_fabric(random);
    const Distances distances = floyd_warshall(run.scenario.network);
    for (scenario::Guest& guest : run.scenario.guests) {
      guest.router = random.below(distances.size());
    }
    const Duration least = distances[run.scenario.guests[0].router][run.scenario.guests[1].router];
    for (const Duration early : {0ns, 1ns}) {
      std::vector<QuickestPackets> quickest(run.guest_count());
      quickest[1].note(0, {.source = 0, .between_routers = least - early});
      Findings findings;
      check_least_latency(run, {&quickest[0], &quickest[1], &quickest[2], &quickest[3]}, findings);
      EXPECT_EQ(findings.list()[static_cast<size_t>(Check::kNotEarly)].problems, early > 0ns || least == 1h ? 1 : 0);
    }
  }
}

}  // namespace
}  // namespace simclock::records
