#include "cluster/protocol/roster.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

TEST(Roster, GivesEachHostWithGuestsAnIdlePartnerOfItsOwnIfThereAreEnough) {
  Roster roster;
  for (HostId host = 0; host < 10; ++host) {
    roster.connect(host, host, {});
  }
  const Hosts runners{0, 1, 2, 7};
  Hosts partners;
  for (const HostId owner : runners) {
    const HostId partner = roster.idle_partner_of(owner, runners, roster.connected()).value_or(owner);
    EXPECT_FALSE(runners.contains(partner));
    EXPECT_TRUE(partners.insert(partner).second);
  }
  EXPECT_FALSE(roster.idle_partner_of(0, {0, 1, 2, 3, 4, 5}, roster.connected()));
}

TEST(Roster, TrustsAFlappingHostLaterEachTimeUntilItHasLongBeenWell) {
  Roster roster;
  WallTime now;
  const auto restart = [&] {
    roster.disconnect(0, false, now);
    roster.connect(0, 0, now += 1s);
  };
  for (int count = 0; count < 6; ++count) {
    restart();
  }
  EXPECT_TRUE(roster.trusted(now).empty());
  now += 10min;
  restart();
  EXPECT_EQ(roster.trusted(now), Hosts{0});
}

}  // namespace
}  // namespace simclock::cluster
