#include "records/analysis/audit/shortest_paths.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"

namespace simclock::records {
namespace {

using Links = std::vector<ShortestPaths::Link>;

constexpr int64_t kNoPath = INT32_MAX;

std::vector<std::vector<int64_t>> by_floyd_and_warshall(uint32_t routers, const Links& links) {
  std::vector<std::vector<int64_t>> least(routers, std::vector<int64_t>(routers, kNoPath));
  for (const auto& [a, b, length] : links) {
    least[a][b] = least[b][a] = std::min(least[a][b], length);
  }
  for (uint32_t via = 0; via < routers; ++via) {
    least[via][via] = 0;
    for (std::vector<int64_t>& from : least) {
      for (uint32_t to = 0; to < routers; ++to) {
        from[to] = std::min(from[to], from[via] + least[via][to]);
      }
    }
  }
  return least;
}

// Links between near numbers make long chains of small blocks, with islands, loops and parallel links.
TEST(ShortestPaths, AgreeWithEveryPairWorkedOutAtOnce) {
  Random random(1, "paths");
  for (int round = 0; round < 400; ++round) {
    const auto routers = static_cast<uint32_t>(1 + random.below(70));
    const uint64_t reach = 2 + random.below(round % 2 == 0 ? 3 : routers);
    Links links;
    for (uint32_t a = 0; a < routers; ++a) {
      for (uint64_t more = random.below(4); more > 0; --more) {
        links.push_back(
            {a, static_cast<uint32_t>((a + random.below(reach)) % routers), static_cast<int64_t>(random.below(50))});
      }
    }
    const auto least = by_floyd_and_warshall(routers, links);
    const ShortestPaths paths(routers, links);
    ShortestPaths::Searches searches;
    for (uint32_t from = 0; from < routers; ++from) {
      for (uint32_t to = 0; to < routers; ++to) {
        ASSERT_EQ(paths.distance(from, to, searches).value_or(kNoPath), least[from][to]) << round;
      }
    }
  }
}

TEST(ShortestPaths, OneSearchServesAllLeavesOfAFabric) {
  Links links;
  for (uint32_t leaf = 2; leaf < 30; ++leaf) {
    links.insert(links.end(), {{leaf, 0, 3}, {leaf, 1, 5}});
  }
  const auto least = by_floyd_and_warshall(30, links);
  const ShortestPaths paths(30, links);
  ShortestPaths::Searches searches;
  for (uint32_t leaf = 2; leaf < 30; ++leaf) {
    for (uint32_t to = 0; to < 30; ++to) {
      ASSERT_EQ(paths.distance(leaf, to, searches), least[leaf][to]);
    }
  }
  EXPECT_EQ(searches.routers_searched, 30);
}

// Each site is a ring of 50 routers that hangs on one hub, and each of its routers hears from every site.
uint64_t routers_searched(uint32_t sites) {
  constexpr uint32_t kInSite = 50;
  const uint32_t hub = sites * kInSite;
  Links links;
  for (uint32_t router = 0; router < hub; ++router) {
    links.push_back({router, router - router % kInSite + (router + 1) % kInSite, 1});
    if (router % kInSite == 0) {
      links.push_back({router, hub, 100});
    }
  }
  const ShortestPaths paths(hub + 1, links);
  std::vector<uint32_t> in_order(hub + 1);
  std::iota(in_order.begin(), in_order.end(), 0);
  std::ranges::sort(in_order, {}, [&](uint32_t router) { return paths.turn_of(router); });
  ShortestPaths::Searches searches;
  for (const uint32_t from : in_order) {
    for (uint32_t to = 7; to < hub; to += kInSite) {
      EXPECT_TRUE(paths.distance(from, to, searches));
    }
  }
  return searches.routers_searched;
}

TEST(ShortestPaths, TenTimesTheSitesTakeTenTimesTheSearching) {
  EXPECT_LE(routers_searched(100), 11 * routers_searched(10));
}

}  // namespace
}  // namespace simclock::records
