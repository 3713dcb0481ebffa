#include "cluster/protocol/ledger.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(Ledgers, CountTwoCopiesOnlyOnceAllThatIsShownIsSaved) {
  Ledger ledger{.electorates = {{{0, 1}}}, .shown_until = kStart + 4s, .saved_until = kStart + 1s};
  EXPECT_EQ(ledger.copies(), 1U);
  ledger.electorates.back()[1] = 2;
  EXPECT_EQ(ledger.copies(), 1U);
  ledger.saved_until = ledger.shown_until;
  EXPECT_EQ(ledger.copies(), 2U);
}

}  // namespace
}  // namespace simclock::cluster
