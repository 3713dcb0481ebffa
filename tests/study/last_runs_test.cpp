#include "study/last_runs.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "base/random.h"

namespace simclock::study {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Lanes = std::vector<LaneOutlook>;

const std::vector<double> kNoGain{1};
const std::vector<double> kGains{1, 1.7, 2.1, 2.9};

TEST(LastRuns, ASlowLaneLeavesTheLastRunToAFastOneThatIsNearlyFree) {
  const Lanes lanes{{0, 120}, {10, 60}};
  EXPECT_THAT(lanes_for_next_run(lanes, 1, kNoGain), IsEmpty());
  EXPECT_THAT(lanes_for_next_run(lanes, 2, kNoGain), ElementsAre(0));
}

TEST(LastRuns, LanesTeamUpOnlyIfTheStudyThenEndsSooner) {
  const Lanes four{{0, 100}, {0, 100}, {0, 100}, {0, 100}};
  EXPECT_THAT(lanes_for_next_run(four, 1, kGains), SizeIs(4));
  EXPECT_THAT(lanes_for_next_run(four, 2, kGains), SizeIs(2));
  EXPECT_THAT(lanes_for_next_run(four, 4, kGains), SizeIs(1));
  EXPECT_THAT(lanes_for_next_run(four, 1, kNoGain), SizeIs(1));
  EXPECT_THAT(lanes_for_next_run(Lanes{{0, 100}, {0, 100}, {150, 150}}, 1, kGains), SizeIs(1));
}

// Until the last run ends. Each takes up to a tenth more or less than its lanes expect.
double length_of_a_study(Lanes lanes, size_t runs, std::span<const double> speedups, Random& random) {
  double now = 0;
  for (; runs > 0; --runs) {
    std::vector<size_t> team;
    while ((team = lanes_for_next_run(lanes, runs, speedups)).empty()) {
      EXPECT_GT(std::ranges::max(lanes, {}, &LaneOutlook::free_in).free_in, 0) << "all lanes idle";
      std::ranges::for_each(lanes, [](LaneOutlook& lane) { lane.free_in = std::max(lane.free_in - 1, 0.0); });
      ++now;
    }
    double slowest = 0;
    std::ranges::for_each(team, [&](size_t lane) { slowest = std::max(slowest, lanes[lane].run_takes); });
    const double takes = slowest / speedups[team.size() - 1] * (0.9 + random.below(200) / 1000.0);
    for (const size_t lane : team) {
      EXPECT_EQ(std::exchange(lanes[lane].free_in, takes), 0);
    }
  }
  return now + std::ranges::max(lanes, {}, &LaneOutlook::free_in).free_in;
}

TEST(LastRuns, AStudyOnUnlikeHostsEndsLittleLaterThanIfRunsCouldBeSplitAtWill) {
  Random random(1, "hosts");
  for (const size_t runs : {45, 60, 80, 100}) {
    Lanes lanes(40);
    double runs_a_second = 0;
    for (LaneOutlook& lane : lanes) {
      lane.run_takes = 60 + random.below(35) + random.below(35);
      runs_a_second += 1 / lane.run_takes;
    }
    const double length = length_of_a_study(lanes, runs, kGains, random);
    EXPECT_LT(length, 1.25 * runs / runs_a_second) << runs;
  }
}

}  // namespace
}  // namespace simclock::study
