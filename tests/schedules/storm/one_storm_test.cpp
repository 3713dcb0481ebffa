#include "schedules/storm/storm.h"

namespace simclock::schedules {
namespace {

constexpr uint64_t kSeedsInAPart = 50;

// In parts, so that they run side by side.
class TheStorm : public testing::TestWithParam<uint64_t> {};

TEST_P(TheStorm, LosesNothingAndTellsTheTruth) {
  Tally completed;
  for_each_seed(
      kSeedsInAPart, [&](uint64_t) { completed += Storm().blow() ? 1 : 0; }, GetParam() * kSeedsInAPart);
  completed.expect_at_least(kSeedsInAPart * 4 / 5);
}

INSTANTIATE_TEST_SUITE_P(, TheStorm, testing::Range<uint64_t>(0, 6));

TEST(TheStormsSeeds, RepeatTurnForTurn) {
  std::array<Tally, 2> turns;
  std::vector<Bytes> litter;
  for (Tally& sum : turns) {
    for_each_seed(20, [&](uint64_t) {
      Storm().blow();
      sum += world().scheduler.fingerprint;
    });
    // So that all lies at other addresses.
    for (size_t bytes = 1; bytes < 2000; bytes += 7) {
      litter.emplace_back(bytes);
    }
  }
  EXPECT_EQ(*turns[0], *turns[1]);
  EXPECT_NE(*turns[0], 0U);
}

}  // namespace
}  // namespace simclock::schedules
