#include "guest/machine/translation/renewal.h"

#include <gtest/gtest.h>

#include <vector>

namespace simclock::machine::translation {
namespace {

constexpr size_t kBlocks = 100'000;

// The virtual instants at which a worker renews, if its guests wake that often and its slowdown is ten.
std::vector<Instant> renewals(Duration between_wakes, Duration length) {
  std::vector<Instant> instants;
  Renewal renewal;
  for (Instant now = kStart; now < kStart + length; now += between_wakes) {
    renewal.note_running(10 * between_wakes);
    if (renewal.wants_look(now)) {
      renewal.look(now, kBlocks);
    }
    if (renewal.is_due()) {
      instants.push_back(now);
      renewal = renewal.successor();
    }
  }
  return instants;
}

TEST(Renewal, AShortRunHasNone) { EXPECT_TRUE(renewals(1ms, 250ms).empty()); }

TEST(Renewal, TheyComeEarlyAndThenTakeUnderAHundredthOfTheTime) {
  const std::vector<Instant> instants = renewals(1ms, 1000s);
  ASSERT_FALSE(instants.empty());
  EXPECT_LT(instants.front(), kStart + 500ms);
  EXPECT_LT(std::ssize(instants) * 200ms, 10 * 1000s / 100);
}

TEST(Renewal, TheFirstComesSoonerOnlyOnceLittleIsBeingTranslated) {
  const auto is_ever_due = [](size_t new_blocks_at_a_stop) {
    Renewal renewal;
    for (size_t stop = 0; stop < 100'000 && !renewal.is_due(); ++stop) {
      renewal.note_stop();
      renewal.judge(kBlocks + stop * new_blocks_at_a_stop);
    }
    return renewal.is_due();
  };
  EXPECT_TRUE(is_ever_due(0));
  EXPECT_FALSE(is_ever_due(3));
}

TEST(Renewal, WorkersWithLikeLoadsRenewTogether) {
  const std::vector<Instant> one = renewals(100us, 20s), other = renewals(730us, 20s);
  ASSERT_EQ(one.size(), other.size());
  for (size_t index = 0; index < one.size(); ++index) {
    EXPECT_LT(std::chrono::abs(one[index] - other[index]), 1ms);
  }
}

}  // namespace
}  // namespace simclock::machine::translation
