#include "report/map_layout.h"

#include <gtest/gtest.h>

namespace simclock::report {
namespace {

using Neighbours = std::vector<std::vector<uint32_t>>;

void link(Neighbours& neighbours, uint32_t a, uint32_t b) {
  neighbours[a].push_back(b);
  neighbours[b].push_back(a);
}

TEST(MapLayoutTest, TheLargestRingIsRound) {
  constexpr uint32_t kNodes = 600;
  Neighbours neighbours(kNodes);
  // Not in the order of their numbers, in which they start.
  for (uint32_t step = 0; step < kNodes; ++step) {
    link(neighbours, step * 7 % kNodes, (step + 1) * 7 % kNodes);
  }
  const std::vector<Place> places = lay_out(neighbours);
  const Place centre = (places[0] + places[kNodes / 2]) / 2.0;
  for (const Place place : places) {
    EXPECT_NEAR(std::abs(place - centre) / std::abs(places[0] - centre), 1, 0.05);
  }
  EXPECT_EQ(places, lay_out(neighbours));
}

TEST(MapLayoutTest, IslandsLieApart) {
  Neighbours neighbours(5);
  link(neighbours, 0, 3);
  link(neighbours, 1, 4);
  const std::vector<Place> places = lay_out(neighbours);
  EXPECT_NEAR(std::abs(places[0] - places[3]), 1, 0.3);
  for (const uint32_t other : {1, 2, 4}) {
    EXPECT_GT(std::abs(places[0] - places[other]), 1.3);
  }
  EXPECT_EQ(lay_out(Neighbours(1)).size(), 1);
}

}  // namespace
}  // namespace simclock::report
