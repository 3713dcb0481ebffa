#include "report/map_layout.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/random.h"

namespace simclock::report {
namespace {

constexpr int kRounds = 30;
constexpr double kLastStep = 0.1;
constexpr uint32_t kUnreached = UINT32_MAX;

struct Pair {
  uint32_t a = 0;
  uint32_t b = 0;
  uint32_t hops = 0;
};

// Islands lie just beyond the furthest that any path goes.
std::vector<Pair> all_pairs(const std::vector<std::vector<uint32_t>>& neighbours) {
  std::vector<Pair> pairs;
  uint32_t longest = 1;
  for (uint32_t from = 0; from < neighbours.size(); ++from) {
    std::vector<uint32_t> hops(neighbours.size(), kUnreached);
    hops[from] = 0;
    std::vector<uint32_t> reached{from};
    for (size_t next = 0; next < reached.size() && reached.size() < hops.size(); ++next) {
      for (const uint32_t node : neighbours[reached[next]]) {
        if (hops[node] == kUnreached) {
          hops[node] = hops[reached[next]] + 1;
          reached.push_back(node);
        }
      }
    }
    longest = std::max(longest, hops[reached.back()]);
    for (uint32_t to = 0; to < from; ++to) {
      pairs.push_back({from, to, hops[to]});
    }
  }
  for (Pair& pair : pairs) {
    pair.hops = std::min(pair.hops, longest + 1);
  }
  return pairs;
}

}  // namespace

// Stochastic gradient descent on the stress: each round moves every pair towards its distance, by ever smaller steps.
std::vector<Place> lay_out(const std::vector<std::vector<uint32_t>>& neighbours) {
  std::vector<Place> places;
  while (places.size() < neighbours.size()) {
    const double turn = static_cast<double>(places.size()) / static_cast<double>(neighbours.size());
    places.push_back(std::polar(1.0, 2 * std::numbers::pi * turn));
  }
  std::vector<Pair> pairs = all_pairs(neighbours);
  if (pairs.empty()) {
    return places;
  }
  Random random(0, "map");
  const double first_step = std::pow(std::ranges::max(pairs, {}, &Pair::hops).hops, 2);
  for (int round = 0; round < kRounds; ++round) {
    const double step = first_step * std::pow(kLastStep / first_step, round / (kRounds - 1.0));
    for (size_t left = pairs.size(); left > 0; --left) {
      std::swap(pairs[left - 1], pairs[random.below(left)]);
      const auto [a, b, hops] = pairs[left - 1];
      const Place apart = places[a] - places[b];
      const double distance = std::max(std::sqrt(std::norm(apart)), 1e-9);
      const Place move = apart * (std::min(step / hops / hops, 1.0) * (distance - hops) / (2 * distance));
      places[a] -= move;
      places[b] += move;
    }
  }
  return places;
}

}  // namespace simclock::report
