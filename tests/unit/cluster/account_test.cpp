#include "cluster/coordinator/reporting/account.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(ASummary, KeepsWhatWasAnnouncedAsSavedButNotPastTheEnd) {
  const auto saved_with = [](Instant run_end) {
    Summary summary;
    summary.saved_until_ns = to_ns(kStart + 30s);
    Shown shown;
    shown.until = shown.saved_until = kStart + 2s;
    shown.run_end = run_end;
    describe_shown(summary, shown);
    return at_ns(summary.saved_until_ns);
  };
  EXPECT_EQ(saved_with(kStart + 60s), kStart + 30s);
  EXPECT_EQ(saved_with(kStart + 2s), kStart + 2s);
}

}  // namespace
}  // namespace simclock::cluster
