#include "cluster/detached/canvass.h"

#include <gtest/gtest.h>

#include "cluster/detached/custody_change.h"

namespace simclock::cluster {
namespace {

using Answers = std::map<size_t, CaretakerNews>;

// Of five voters, each of whose disks has its number plus one as its id.
Answers answered_by(const Hosts& hosts) {
  Ledger ledger{.version = {{1, 1}, 1},
                .electorates = {{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}}},
                .shown_until = kStart + 1s,
                .custody = {.holder = Custody::Holder::kHosts, .term = 1, .since = 1}};
  for (const auto& [host, disk] : ledger.electorates.back()) {
    ledger.charter.hosts.push_back({.state = HostState::kMember, .disk = disk});
  }
  Answers answers;
  for (const HostId host : hosts) {
    answers[host] = {.seat = {host, {.disk = host + 1, .accepted = History{ledger}}}, .can_stand = true};
  }
  return answers;
}

Ledger& ledger_of(CaretakerNews& news) { return news.seat.vote.accepted.value().ledger; }

TEST(Canvass, ChoosesTheLastHostOfAQuorumThatCanStand) {
  EXPECT_EQ(Canvass(answered_by({3, 4})).successor(), std::nullopt);
  Answers answers = answered_by({0, 1, 3});
  EXPECT_EQ(Canvass(answers).successor(), 3);
  answers[3].can_stand = false;
  EXPECT_EQ(Canvass(answers).successor(), 1);
}

TEST(Canvass, DoesNotCountAHostThatHasLostItsDisk) {
  Answers answers = answered_by({0, 1, 3});
  answers[1].seat.vote.disk = 99;
  EXPECT_EQ(Canvass(answers).successor(), std::nullopt);
}

TEST(Canvass, NeedsAMajorityOfTheUndrainedHostsThoughTheVotersHaveDwindled) {
  Answers answers = answered_by({0});
  Ledger& ledger = ledger_of(answers[0]);
  ledger.electorates = {{{0, 1}, {1, 2}}};
  for (const HostId host : {2, 3, 4}) {
    EXPECT_EQ(Canvass(answers).successor(), std::nullopt);
    ledger.charter.hosts[host].state = HostState::kDrained;
  }
  EXPECT_EQ(Canvass(answers).successor(), 0);
}

TEST(Canvass, LeavesACoordinatorAloneThatAnotherHostStillHears) {
  Answers answers = answered_by({0, 1, 3});
  answers[0].hears_coordinator = true;
  EXPECT_EQ(Canvass(answers).successor(), std::nullopt);
}

TEST(Canvass, PassesOverHostsThatHaveFailedAndGivesUpUnlessTheRunGetsFurther) {
  Answers answers = answered_by({0, 1, 2});
  for (const size_t next : {2, 1, 0, 2}) {
    EXPECT_EQ(Canvass(answers).lasting_failure(), std::nullopt);
    EXPECT_EQ(Canvass(answers).successor(), next);
    Setbacks& setbacks = answers[next].setbacks;
    ++setbacks.failures;
    setbacks.final_until = kStart + 1s;
    setbacks.version = ledger_of(answers[next]).version;
    setbacks.reason = "both copies";
    setbacks.cause = FailureCause::kFullDisks;
  }
  EXPECT_EQ(Canvass(answers).lasting_failure(), (Ending{"failed", "both copies", FailureCause::kFullDisks}));
  ++ledger_of(answers[0]).version.sequence;
  ledger_of(answers[0]).shown_until += 1s;
  EXPECT_EQ(Canvass(answers).lasting_failure(), std::nullopt);
}

TEST(Canvass, NeverGivesUpForWaiting) {
  Answers answers = answered_by({0, 1, 2});
  answers[2].setbacks = {.waits = 100, .final_until = kStart + 1s, .version = ledger_of(answers[2]).version};
  EXPECT_EQ(Canvass(answers).lasting_failure(), std::nullopt);
  EXPECT_EQ(Canvass(answers).successor(), 1);
}

TEST(Canvass, CallsAStopSettledOnlyOnceAQuorumHasIt) {
  Answers answers = answered_by({0, 1, 2, 3, 4});
  for (const HostId host : {4, 3, 2}) {
    Ledger& ledger = ledger_of(answers[host]);
    ledger.version.epoch.number = 2;
    ledger.custody = {.holder = Custody::Holder::kNobody, .term = 1, .since = 2};
    EXPECT_EQ(Canvass(answers).is_custody_settled(), host == 2);
  }
}

TEST(Custody, AStopEndsEveryLedgerOfItsTermButNotTheNextTerm) {
  const CustodyChange stop = end_of_term(1, {});
  Ledger ledger{.version = {{9, 9}, 9}, .custody = {.holder = Custody::Holder::kHosts, .term = 1}};
  EXPECT_EQ(stop.decide(ledger).value_or(Custody{}).holder, Custody::Holder::kNobody);
  ++ledger.custody.term;
  EXPECT_FALSE(stop.decide(ledger));
}

TEST(Setbacks, OfAnEarlierTermNoLongerCount) {
  const Setbacks setbacks{.deaths = Canvass::kMostDeaths, .version = {{7}}};
  EXPECT_TRUE(setbacks.still_count({.custody = {.since = 7}}));
  EXPECT_FALSE(setbacks.still_count({.custody = {.since = 9}}));
}

}  // namespace
}  // namespace simclock::cluster
