#include "cluster/agent/hindrance.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/coordinator/reporting/hindrance_tally.h"

namespace simclock::cluster {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;
using testing::Pair;

TEST(Hindrance, IsTheTaskOfTheHindmostWorker) {
  const Hindrance found = find_hindrance({{{.worker = 0, .clock = at_ns(9), .running = 1, .task = Task::kKernel},
                                           {.worker = 1, .clock = at_ns(5), .running = 7, .task = Task::kPrograms}}});
  EXPECT_EQ(found.task, Task::kPrograms);
  EXPECT_EQ(found.guest, 7);
}

TEST(Hindrance, FollowsTheChainOfWaiting) {
  engine::HostProgress progress{{{.worker = 3, .clock = at_ns(1), .waiting_for = 4, .task = Task::kKeepingStep},
                                 {.worker = 4, .clock = at_ns(2), .task = Task::kRecords}}};
  EXPECT_EQ(find_hindrance(progress).task, Task::kRecords);
  progress.workers[1].task = Task::kKeepingStep;
  progress.workers[1].waiting_for = 3;
  EXPECT_EQ(find_hindrance(progress).task, Task::kKeepingStep);
  progress.workers[1].waiting_for = 0;
  EXPECT_EQ(find_hindrance(progress).task, Task::kOtherHosts);
}

TEST(Hindrance, IsTheCheckpointWhileAnyWorkerStillWritesIt) {
  const Hindrance found =
      find_hindrance({{{.worker = 0, .task = Task::kKeepingStep}, {.worker = 1, .task = Task::kCheckpoints}}});
  EXPECT_EQ(found.task, Task::kCheckpoints);
}

// One host waits for three looks in four, and the other for one.
WallTimeUse shares_of_two_hosts(bool share_memory) {
  scenario::Scenario scenario;
  scenario.guests.emplace_back().name = "hot";
  HindranceTally tally(scenario);
  tally.begin_epoch(share_memory);
  tally.add(0, {{Task::kOtherHosts}, {Task::kOtherHosts}, {Task::kOtherHosts}, {Task::kNetwork}});
  tally.add(1, {{Task::kOtherHosts}, {Task::kPrograms, 0}, {Task::kPrograms, 0}, {Task::kPrograms, 0}});
  WallTimeUse shares = tally.take_shares();
  EXPECT_EQ(tally.take_shares().by_cause, shares.by_cause);
  return shares;
}

TEST(HindranceTally, BlamesTheWayBetweenHostsOnlyForWhatTheBusiestWaits) {
  const WallTimeUse shares = shares_of_two_hosts(false);
  EXPECT_THAT(shares.by_cause, ElementsAre(Pair("network", DoubleEq(3.0 / 16)), Pair("other_hosts", DoubleEq(0.25)),
                                           Pair("programs", DoubleEq(9.0 / 16))));
  EXPECT_THAT(shares.by_guest, ElementsAre(Pair("hot", DoubleEq(9.0 / 16))));
}

TEST(HindranceTally, BlamesOnlyWorkIfTheHostsShareMemory) {
  EXPECT_THAT(shares_of_two_hosts(true).by_cause,
              ElementsAre(Pair("network", DoubleEq(0.25)), Pair("programs", DoubleEq(0.75))));
}

}  // namespace
}  // namespace simclock::cluster
