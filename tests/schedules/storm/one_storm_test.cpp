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

// A seed takes another course once the protocol changes, so each also has a test of its own in the folder above.
TEST(TheStormsSeeds, ThatOnceFailedPass) {
  for (const uint64_t seed : {823247, 825501, 3305290, 3313805, 3317934}) {
    for_each_seed(
        1, [](uint64_t) { Storm().blow(); }, seed);
  }
}

class TheStormOfMoves : public TheStorm {};

TEST_P(TheStormOfMoves, LosesNothingAndTellsTheTruth) {
  constexpr uint64_t kSeeds = 15;
  Tally completed;
  Tally kept;
  for_each_seed(kSeeds, [&](uint64_t) {
    Storm storm(Storm::Season::kOfMoves);
    completed += storm.blow() ? 1 : 0;
    kept += toy_guests().guests_kept > 0 ? 1 : 0;
  });
  completed.expect_at_least(kSeeds * 4 / 5);
  kept.expect_at_least(kSeeds / 2);
}

INSTANTIATE_TEST_SUITE_P(, TheStormOfMoves, testing::Values(0));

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
