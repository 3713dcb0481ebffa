#include "cluster/detached/canvass.h"

#include <gtest/gtest.h>

namespace simclock::cluster {
namespace {

// Of five voters, each of whose disks has its number plus one as its id.
Canvass answered_by(const Hosts& hosts) {
  Canvass canvass;
  for (const HostId host : hosts) {
    canvass.answers[host] = {.seat = {{host, host + 1}},
                             .version = {{1, 1}, 1},
                             .electorates = {{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}}},
                             .final_until = kStart + 1s};
  }
  return canvass;
}

TEST(Canvass, ChoosesTheLastHostOfAQuorumThatCanStand) {
  EXPECT_EQ(answered_by({3, 4}).successor(), std::nullopt);
  Canvass canvass = answered_by({0, 1, 3});
  EXPECT_EQ(canvass.successor(), 3);
  canvass.answers[3].can_stand = false;
  EXPECT_EQ(canvass.successor(), 1);
}

TEST(Canvass, DoesNotCountAHostThatHasLostItsDisk) {
  Canvass canvass = answered_by({0, 1, 3});
  canvass.answers[1].seat = {{1, 99}};
  EXPECT_EQ(canvass.successor(), std::nullopt);
}

TEST(Canvass, LeavesACoordinatorAloneThatAnotherHostStillHears) {
  Canvass canvass = answered_by({0, 1, 3});
  canvass.answers[0].hears_coordinator = true;
  EXPECT_EQ(canvass.successor(), std::nullopt);
}

TEST(Canvass, PassesOverHostsThatHaveFailedAndGivesUpUnlessTheRunGetsFurther) {
  Canvass canvass = answered_by({0, 1, 2});
  for (const size_t next : {2, 1, 0, 2}) {
    EXPECT_EQ(canvass.lasting_failure(), std::nullopt);
    EXPECT_EQ(canvass.successor(), next);
    CaretakerNews& news = canvass.answers[next];
    ++news.failed_tries;
    news.failed_at = news.final_until;
    news.failure = "both copies";
  }
  EXPECT_EQ(canvass.lasting_failure(), "both copies");
  ++canvass.answers[0].version.sequence;
  canvass.answers[0].final_until += 1s;
  EXPECT_EQ(canvass.lasting_failure(), std::nullopt);
}

TEST(Charter, AStopOutweighsEveryRevisionOfItsTermButNotTheNextTerm) {
  const Charter stop{.term = 1, .is_over = true};
  EXPECT_TRUE(stop.is_newer_than({.term = 1, .revision = 9}));
  EXPECT_TRUE((Charter{.term = 2}).is_newer_than(stop));
}

}  // namespace
}  // namespace simclock::cluster
