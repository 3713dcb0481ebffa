// The reference experiment is defined by these figures, so a change to its files must not move them.

#include <fmt/format.h>

#include <set>

#include "common/histogram.h"
#include "common/random.h"
#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

// The examples' programs are looked for in build/, which need not be the folder of this build.
Scenario example(const std::string& name) {
  return load_scenario(SIMCLOCK_SOURCE_DIR "/examples/corvid/" + name, {.assignments = {"guests.client.run=true"}});
}

int site_of(const Scenario& scenario, const std::string& guest) {
  return std::stoi(router_of(scenario, guest).substr(4));
}

TEST(Corvid, WanHasFortySitesInEightMetros) {
  const Scenario wan = example("wan.yaml");
  EXPECT_EQ(wan.network.routers.size(), 8000U);
  ASSERT_EQ(wan.guests.size(), 1200U);
  std::map<std::pair<bool, int>, int> population;
  for (const Guest& guest : wan.guests) {
    ++population[{guest.name.starts_with("client"), site_of(wan, guest.name)}];
  }
  EXPECT_EQ(population.size(), 80U);
  EXPECT_THAT(population, testing::Each(testing::Pair(testing::_, 15)));
  for (int group = 0; group < 200; ++group) {
    std::set<int> sites;
    for (const char* member : {"primary", "second", "third"}) {
      sites.insert(site_of(wan, fmt::format("{}{}", member, group)));
    }
    EXPECT_EQ(sites.size(), 3U);
    EXPECT_EQ(*sites.begin() / 5, *sites.rbegin() / 5);
  }
  EXPECT_EQ(least_latency(wan, "primary0", "second0"), 1ms + 26us);
  EXPECT_EQ(least_latency(wan, "primary0", "primary100"), 21ms + 26us);
  EXPECT_EQ(least_latency(wan, "primary0", "primary199"), 6ms + 26us);
}

TEST(Corvid, TheOtherNetworksHaveTheirSizes) {
  const Scenario dc = example("dc.yaml");
  EXPECT_EQ(std::pair(dc.network.routers.size(), dc.guests.size()), std::pair(8000UL, 1200UL));
  EXPECT_EQ(least_latency(dc, "primary0", "third0"), 24us);
  const Scenario ten = example("ten-cells.yaml");
  EXPECT_EQ(std::pair(ten.network.routers.size(), ten.guests.size()), std::pair(80'000UL, 12'000UL));
}

TEST(CorvidClient, DrawsKeysWithZipfsWeights) {
  constexpr uint32_t kKeys = 1000;
  constexpr int kDraws = 1'000'000;
  for (const double skew : {0.0, 0.99, 1.0, 1.5}) {
    std::vector<double> weights;
    double total = 0;
    for (uint32_t rank = 1; rank <= kKeys; ++rank) {
      total += weights.emplace_back(std::pow(rank, -skew));
    }
    corvid::Random random(1);
    const corvid::Zipf zipf(kKeys, skew);
    std::vector<int> counts(kKeys);
    for (int i = 0; i < kDraws; ++i) {
      ++counts.at(zipf.draw(random));
    }
    for (const uint32_t key : {0U, 1U, 2U, 10U, 100U, kKeys - 1}) {
      const double expected = kDraws * weights[key] / total;
      EXPECT_NEAR(counts[key], expected, 5 * std::sqrt(expected)) << "skew " << skew << ", key " << key;
    }
  }
}

TEST(CorvidClient, PercentilesAreWithinTwoPerCent) {
  corvid::Histogram histogram;
  for (int i = 1; i <= 100'000; ++i) {
    histogram.add(i * 1us);
  }
  for (const double fraction : {0.001, 0.5, 0.9, 0.99}) {
    EXPECT_NEAR(histogram.microseconds_at(fraction), fraction * 100'000, fraction * 2000);
  }
}

}  // namespace
}  // namespace simclock::scenario
