#include "cluster/protocol/ledger.h"

#include <gtest/gtest.h>

#include "cluster/protocol/vote.h"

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

// Each disk answers one of two coordinators or neither, and each coordinator numbers its hosts in any way.
TEST(Quorums, OfOneElectorateShareADiskHoweverHostsAreNumbered) {
  for (HostId size = 1; size <= 4; ++size) {
    Electorate electorate;
    for (HostId host = 0; host < size; ++host) {
      electorate[host] = host + 1;
    }
    std::set<uint32_t> quorums;  // A bit for each disk.
    std::vector<uint64_t> disks{1, 2, 3, 4, 5};
    do {
      for (uint32_t answering = 0; answering < 32; ++answering) {
        Electorate voters;
        for (HostId host = 0; host < disks.size(); ++host) {
          if ((answering >> (disks[host] - 1) & 1) != 0) {
            voters[host] = disks[host];
          }
        }
        if (has_quorum({electorate}, voters)) {
          quorums.insert(answering % (1 << size));
        } else {
          EXPECT_FALSE(quorums.contains(answering % (1 << size)));
        }
      }
    } while (std::ranges::next_permutation(disks).found);
    EXPECT_EQ(quorums.size(), 1U << (size - 1));
    for (const uint32_t one : quorums) {
      EXPECT_TRUE(std::ranges::all_of(quorums, [&](uint32_t other) { return (one & other) != 0; }));
    }
  }
}

TEST(Quorums, OfTwoVotersAndTheirAbsenteesOverlapAndIncludeEveryMajorityWithAVoter) {
  for (HostId size = 3; size <= 6; ++size) {
    const auto hosts_in = [&](uint32_t bits) {
      Electorate hosts;
      for (HostId host = 0; host < size; ++host) {
        if ((bits >> host & 1) != 0) {
          hosts[host] = 10 + host;
        }
      }
      return hosts;
    };
    const uint32_t all = (1 << size) - 1;
    for (uint32_t two = 0; two <= all; ++two) {
      if (std::popcount(two) != 2) {
        continue;
      }
      const Ledger ledger{.electorates = {hosts_in(two)}, .absentees = {{0, hosts_in(all & ~two)}}};
      std::set<uint32_t> quorums;
      for (uint32_t answering = 0; answering <= all; ++answering) {
        if (!unmet_electorate(ledger, hosts_in(answering))) {
          EXPECT_NE(answering & two, 0U);
          quorums.insert(answering);
        } else {
          EXPECT_FALSE((answering & two) != 0 && has_quorum({hosts_in(all)}, hosts_in(answering)));
        }
      }
      EXPECT_TRUE(quorums.contains(two));
      for (const uint32_t one : quorums) {
        EXPECT_TRUE(std::ranges::all_of(quorums, [&](uint32_t other) { return (one & other) != 0; }));
      }
    }
  }
}

TEST(Quorums, CountOneOfTwoCopiesOfADiskOnce) {
  const Electorate electorate{{0, 1}, {1, 7}, {2, 7}};
  EXPECT_FALSE(has_quorum({electorate}, {{1, 7}}));
  EXPECT_TRUE(has_quorum({electorate}, {{1, 7}, {2, 7}}));
  EXPECT_FALSE(has_quorum({{{0, 1}, {1, 2}, {2, 7}}}, {{1, 7}, {2, 7}}));
}

}  // namespace
}  // namespace simclock::cluster
