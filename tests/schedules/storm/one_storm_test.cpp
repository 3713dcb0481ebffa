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

}  // namespace
}  // namespace simclock::schedules
