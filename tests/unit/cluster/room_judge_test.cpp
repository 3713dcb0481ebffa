#include "cluster/protocol/room_judge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "base/random.h"

namespace simclock::cluster {
namespace {

using enum Shortage::Of;
using testing::StartsWith;

constexpr uint64_t kMiB = 1 << 20;

struct Report {
  HostId host = 0;
  uint64_t disk_mib = 0;
  uint64_t file_mib = 0;  // Of its one guest.
  bool was_refused = false;
  uint64_t copied_mib = 0;  // Of another's files, when the epoch stopped.
};

// Of a run that has ended, and whose files were being copied. The reports come in this order.
std::string ruling_on(const std::vector<Report>& reports) {
  StockBook stocks;
  History history;
  const Policy policy;
  Predicament run{.stocks = stocks, .history = history, .policy = policy, .least_fill = [](auto&) { return 0.5; }};
  for (const Report& report : reports) {
    stocks.note(report.host, {.inventory = {{"files/copy", report.copied_mib * kMiB}},
                              .disk = report.host,
                              .disk_size_bytes = report.disk_mib * kMiB,
                              .disk_free_bytes = (report.disk_mib - report.file_mib - report.copied_mib) * kMiB,
                              .passing_bytes = report.file_mib * kMiB,
                              .guests = {{report.host, {0, report.file_mib * kMiB}}}});
    run.members.insert(report.host);
    run.voters[report.host] = 100 + report.host;
    if (report.was_refused) {
      stocks.note_shortage(*run.shortages.insert({kFinalFiles, report.host, "full"}).first);
    }
  }
  history.ledger.electorates = {run.voters};
  return std::visit(Overloaded{[](GiveUpCheckpoint) -> std::string { return "without the checkpoint"; },
                               [](const LeaveOut& leave) { return "without " + host_name(leave.host); },
                               [](const Verdict& verdict) {
                                 EXPECT_EQ(verdict.cause, FailureCause::kFullDisks);
                                 return verdict.reason;
                               }},
                    judge_room(run));
}

TEST(JudgingRoom, IgnoresTheOrderOfTheReports) {
  std::set<bool> left_out;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed, "room");
    std::vector<Report> reports(2 + random.below(4));
    for (HostId host = 0; host < reports.size(); ++host) {
      reports[host] = {host, uint64_t{40} << random.below(4), random.below(30), random.chance(0.4), random.below(10)};
    }
    reports[random.below(reports.size())].was_refused = true;
    const std::string first = ruling_on(reports);
    left_out.insert(first.starts_with("without"));
    while (std::ranges::next_permutation(reports, {}, &Report::host).found) {
      ASSERT_EQ(ruling_on(reports), first) << "seed " << seed;
    }
  }
  EXPECT_EQ(left_out.size(), 2U);
}

TEST(JudgingRoom, KeepsEqualHostsWhicheverHaveComplained) {
  for (const HostId hosts : {2, 3, 4}) {
    for (uint32_t refused = 1; refused < 1U << hosts; ++refused) {
      std::vector<Report> reports;
      for (HostId host = 0; host < hosts; ++host) {
        const bool was_refused = (refused >> host & 1) != 0;
        reports.push_back({host, 60, was_refused ? 32U : 1U, was_refused, was_refused ? 25U : 0U});
      }
      EXPECT_THAT(ruling_on(reports), StartsWith("the run does not fit on " + std::to_string(hosts)));
    }
  }
}

TEST(JudgingRoom, LeavesOutASmallHostOnlyIfTheOthersHaveRoom) {
  EXPECT_EQ(ruling_on({{0, 1000, 32}, {1, 28, 0, true}}), "without host1");
  EXPECT_EQ(ruling_on({{0, 28, 0, true}, {1, 1000, 32}}), "without host0");
  EXPECT_THAT(ruling_on({{0, 28, 0, true}, {1, 34, 32}}), StartsWith("the run does not fit on 2"));
  EXPECT_EQ(ruling_on({{0, 28, 0, true}, {1, 80, 32}, {2, 80, 32}}), "without host0");
  EXPECT_THAT(ruling_on({{0, 28, 0, true}, {1, 60, 32}, {2, 60, 32}}), StartsWith("the run does not fit on 3"));
}

TEST(AShortage, IsNotHopelessForOneThatWasOvercome) {
  for (const bool was_overcome : {false, true}) {
    Shortages shortages;
    const std::set<Shortage> met{{kRecords, 0}};
    EXPECT_TRUE(shortages.count(met, kStart).empty());
    shortages.begin_epoch({});
    if (was_overcome) {
      shortages.forget_earlier();
    }
    EXPECT_EQ(shortages.count(met, kStart + 1h).empty(), was_overcome);
  }
}

TEST(AShortage, IsHopelessThoughHostsTakeTurnsToMeetIt) {
  Shortages shortages;
  for (const HostId host : {0, 1}) {
    EXPECT_TRUE(shortages.count({{kFinalFiles, host}}, kStart).empty());
    shortages.begin_epoch({});
  }
  EXPECT_FALSE(shortages.count({{kFinalFiles, 0}}, kStart).empty());
}

}  // namespace
}  // namespace simclock::cluster
