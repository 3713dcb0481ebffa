// The protocol over seeded schedules. The audit checks every commit; these tests add that runs end as they should.

#include "unit/cluster/schedule.h"

#include "cluster/protocol/lineage.h"

namespace simclock::cluster::model {
namespace {

using testing::ContainsRegex;

TEST(Schedules, OneHostsFailureAmongThreeOrMoreAlwaysRecovers) {
  uint64_t restores = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(1500ms));
    const Fault fault = schedule.any_fault_before(Fault::kCount);
    SCOPED_TRACE("fault " + std::to_string(static_cast<int>(fault)));
    schedule.inflict(fault, schedule.any_host());
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    restores += schedule.hosts.restores;
  });
  EXPECT_GT(restores, kSchedules / 2);
}

TEST(Schedules, AStallCostsAboutOneTimeoutAndIsBlamedOnItsHost) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    const Leader& leader = schedule.coordinators.back().leader;
    const auto runs = [&](HostId host) {
      return schedule.hosts.all[host].work.value_or(Hosts::Work{}).start.has_value();
    };
    HostId host = schedule.any_host();
    while (!runs(host)) {
      host = schedule.any_host();
    }
    schedule.inflict(seed % 2 == 0 ? Fault::kWorkerStops : Fault::kDiskHangs, host);
    schedule.hosts.all[host].notices_hang = true;
    const WallTime began = schedule.timeline.now;
    schedule.run_until([&] { return leader.epoch().number > 1; });
    EXPECT_LT(schedule.timeline.now - began, 2500ms);
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    ASSERT_FALSE(leader.recoveries().empty());
    EXPECT_THAT(leader.recoveries().front().cause, ContainsRegex(host_name(host) + ": .* has stood still"));
  });
}

TEST(Schedules, ARecoveryIsRehearsedWhileAHostIsSilentAndAShortPauseCostsNone) {
  uint64_t taken_over = 0;
  uint64_t called_off = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(500ms));
    const bool is_short = seed % 2 == 0;
    schedule.hosts.all[schedule.any_host()].paused_until = schedule.timeline.now + (is_short ? 300ms : 3s);
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    EXPECT_EQ(schedule.coordinators.back().leader.recoveries().empty(), is_short);
    (is_short ? called_off : taken_over) +=
        (is_short ? schedule.hosts.rehearsals_begun : schedule.hosts.rehearsals_taken_over) > 0 ? 1 : 0;
  });
  EXPECT_GT(taken_over, kSchedules / 8);
  EXPECT_GT(called_off, kSchedules / 8);
}

TEST(Schedules, ARefusalToRehearseThatArrivesDuringTheElectionCostsNoHost) {
  uint64_t refused = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(500ms));
    for (Hosts::Host& host : schedule.hosts.all) {
      host.refuses_rehearsals = true;
    }
    const HostId victim = schedule.any_host();
    schedule.hosts.all[victim].paused_until = schedule.timeline.now + 1h;
    const Coordinator& coordinator = schedule.coordinators.back();
    schedule.run_until([&] { return schedule.hosts.rehearsals_begun > 0 || !coordinator.alive(); });
    refused += schedule.hosts.rehearsals_begun > 0 ? 1 : 0;
    schedule.crash(victim);
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    for (const auto& recovery : coordinator.leader.recoveries()) {
      EXPECT_THAT(recovery.cause, testing::Not(ContainsRegex("rehearse")));
    }
  });
  EXPECT_GT(refused, kSchedules / 8);
}

TEST(Schedules, LosingAHostWithoutGuestsRepeatsNothing) {
  uint64_t dismissals = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 4);
    schedule.run_for(schedule.up_to(500ms));
    const Leader& leader = schedule.coordinators.back().leader;
    const HostId host = schedule.any_host();
    if (leader.driver() == nullptr || !leader.driver()->can_dismiss(host)) {
      return;
    }
    schedule.crash(host);
    const Instant saved_before = schedule.audit.saved_until();
    schedule.run_until([&] { return leader.verdict() || schedule.audit.saved_until() > saved_before + 1s; });
    EXPECT_EQ(leader.epoch().number, 1);
    dismissals += leader.recoveries().size();
    // The copies have been made again, so any other disk may go too.
    const HostId second =
        (host + 1 + schedule.random().below(schedule.hosts.all.size() - 1)) % schedule.hosts.all.size();
    schedule.crash(second);
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
  });
  EXPECT_GT(dismissals, kSchedules / 4);
}

std::string causes_of(const std::vector<Recovery>& recoveries) {
  std::string lines;
  std::ranges::for_each(recoveries, [&](const Recovery& each) { lines += each.cause + '\n'; });
  return lines;
}

TEST(Schedules, SlowDisksCostAFewRecoveriesAtMost) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 1);
    const Duration sync_time = 1s + schedule.up_to(6s);
    // Some hosts may have synced the present ledger already.
    schedule.hosts.slow_after = schedule.coordinators.back().leader.driver()->proposal().ledger.version;
    const bool all_are_slow = seed % 2 == 0;
    const HostId victim = schedule.any_host();
    for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
      schedule.hosts.all[host].sync_time = all_are_slow || host == victim ? sync_time : 0s;
    }
    const Verdict verdict = schedule.finish(schedule.coordinators.back());
    EXPECT_EQ(verdict.kind, Verdict::Kind::kEnded) << verdict.reason;
    const std::vector<Recovery>& recoveries = schedule.coordinators.back().leader.recoveries();
    EXPECT_LE(recoveries.size(), all_are_slow ? 0 : 3) << causes_of(recoveries) << "a sync takes " << sync_time.count();
  });
}

TEST(Schedules, AHostWhoseWorkersAlwaysStallCostsThreeStalls) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2, false);
    Hosts::Host& victim = schedule.hosts.all[schedule.any_host()];
    victim.workers_stall_for = 1h;
    // With or without progress between the stalls.
    victim.workers_stall_after = schedule.up_to(300ms);
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    EXPECT_LE(schedule.coordinators.back().leader.recoveries().size(), 3)
        << causes_of(schedule.coordinators.back().leader.recoveries());
    EXPECT_LT(schedule.timeline.now - WallTime{}, 30s);
  });
}

TEST(Schedules, AHostWhoseWorkersStalledGetsGuestsAgainWhenItIsNeeded) {
  uint64_t returns = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2, false);
    if (schedule.hosts.all.size() > 2) {
      return;
    }
    const Leader& leader = schedule.coordinators.back().leader;
    const auto has_guests = [&] {
      return leader.driver() != nullptr &&
             std::ranges::count(leader.driver()->plan().workers, HostId{0}, &engine::WorkerSummary::host) > 0;
    };
    schedule.hosts.all[0].workers_stall_for = 1h;
    schedule.run_until([&] { return leader.verdict() || leader.recoveries().size() == 3; });
    if (leader.verdict()) {
      return;
    }
    EXPECT_FALSE(has_guests());
    schedule.hosts.all[0].workers_stall_for = 0s;
    schedule.crash(1);
    schedule.run_until([&] { return leader.verdict() || has_guests(); });
    EXPECT_TRUE(has_guests());
    ++returns;
  });
  EXPECT_GT(returns, 10);
}

TEST(Schedules, WorkersThatAreSlowOnEveryHostNeverLeaveTheGuestsWithoutAHost) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 1, false);
    for (Hosts::Host& host : schedule.hosts.all) {
      host.workers_stall_for = 6s;
      host.workers_stall_after = 200ms;
    }
    const Verdict verdict = schedule.finish(schedule.coordinators.back());
    EXPECT_TRUE(verdict.kind == Verdict::Kind::kEnded || verdict.reason.starts_with("workers keep dying"))
        << verdict.reason;
  });
}

TEST(Schedules, CheckpointsThatDoNotFitCostNoRecovery) {
  uint64_t discards = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 1);
    schedule.run_for(schedule.up_to(1s));
    schedule.inflict(Fault::kCheckpointsDoNotFit, schedule.any_host());
    EXPECT_EQ(schedule.finish(schedule.coordinators.back()).kind, Verdict::Kind::kEnded);
    EXPECT_EQ(schedule.coordinators.back().leader.epoch().number, 1);
    discards += schedule.hosts.discards.size();
  });
  EXPECT_GT(discards, kSchedules / 2);
}

TEST(Schedules, AHostThatIsNeededMayRestartAgainAndAgain) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 1);
    Coordinator& coordinator = schedule.coordinators.back();
    for (int restart = 0; restart < 12 && coordinator.alive(); ++restart) {
      const uint32_t epoch = coordinator.leader.epoch().number;
      for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
        schedule.crash(host);
        schedule.timeline.after(200ms, [&victim = schedule.hosts.all[host]] { victim.up = true; });
      }
      schedule.run_for(350ms);
      schedule.run_until([&] {
        return !coordinator.alive() ||
               (coordinator.leader.epoch().number > epoch && coordinator.leader.driver() != nullptr);
      });
    }
    const Verdict verdict = schedule.finish(coordinator);
    EXPECT_EQ(verdict.kind, Verdict::Kind::kEnded) << verdict.reason;
  });
}

TEST(Schedules, AnyStormThatLosesNoDiskCanBeResumed) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2);
    schedule.network.wild = seed % 2 == 0;
    schedule.storm(Fault::kWipe);
    schedule.heal();
    expect_saved_to_the_end(schedule, schedule.add_coordinator());
  });
}

TEST(Schedules, AStormThatLosesDisksEndsRightOrNamesWhatIsGone) {
  uint64_t failures = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    schedule.network.wild = seed % 2 == 0;
    schedule.storm(Fault::kRollBack);
    schedule.heal();
    if (const Verdict verdict = schedule.finish(schedule.add_coordinator()); verdict.kind != Verdict::Kind::kEnded) {
      EXPECT_THAT(verdict.reason, ContainsRegex("no majority|both copies"));
      ++failures;
    }
  });
  EXPECT_GT(failures, 0U);
  EXPECT_LT(failures, kSchedules / 2);
}

// The host that is cut off from its peers may have the last copy of a file.
TEST(Schedules, ACrashAndACutAreSurvivedTogether) {
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 5);
    schedule.run_for(schedule.up_to(1s));
    schedule.inflict(Fault::kCrash, schedule.any_host());
    schedule.inflict(Fault::kCutFromAllPeers, schedule.any_host());
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
  });
}

TEST(Schedules, OfTwoResumesAtOnceOneFinishes) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2);
    schedule.run_for(schedule.up_to(1s));
    schedule.coordinators.back().kill();
    Coordinator& first = schedule.add_coordinator();
    schedule.run_for(schedule.up_to(30ms));
    Coordinator& second = schedule.add_coordinator();
    const std::vector kinds{schedule.finish(first).kind, schedule.finish(second).kind};
    EXPECT_THAT(kinds, testing::Contains(Verdict::Kind::kEnded));
    EXPECT_THAT(kinds, testing::Not(testing::Contains(Verdict::Kind::kFailed)));
  });
}

TEST(Schedules, OfTheSidesOfAnEvenSplitOnlyThatWithTheLowestHostGoesOn) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2);
    const size_t count = schedule.hosts.all.size();
    if (count % 2 != 0) {
      return;
    }
    schedule.run_for(schedule.up_to(1s));
    schedule.coordinators.back().kill();
    Coordinator& even = schedule.add_coordinator();
    Coordinator& odd = schedule.add_coordinator();
    for (HostId host = 0; host < count; ++host) {
      (host % 2 == 0 ? odd : even).unreachable.insert(host);
    }
    EXPECT_THAT(schedule.finish(odd).reason, testing::StartsWith("no majority"));
    const Verdict verdict = schedule.finish(even);
    EXPECT_TRUE(verdict.kind == Verdict::Kind::kEnded || verdict.reason.starts_with("both copies")) << verdict.reason;
  });
}

// The members may change twice before the right host is left out, and it is the lowest-numbered that breaks ties.
TEST(Schedules, AHostThatIsLeftOutCannotStartAnotherHistory) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    Coordinator& first = schedule.coordinators.back();
    schedule.inflict(Fault::kCutFromAllPeers, 0);
    schedule.run_for(500ms + schedule.up_to(1s));
    first.unreachable.insert(0);
    Coordinator& rival = schedule.add_coordinator();
    for (HostId host = 1; host < schedule.hosts.all.size(); ++host) {
      rival.unreachable.insert(host);
    }
    const std::vector kinds{schedule.finish(first).kind, schedule.finish(rival).kind};
    EXPECT_THAT(kinds, testing::Contains(Verdict::Kind::kFailed));
  });
}

TEST(Schedules, AResumeBeforeTheFirstLedgerNeedsOnlyAQuorum) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3, false);
    schedule.run_for(schedule.up_to(25ms));
    schedule.coordinators.back().kill();
    schedule.run_for(1s);
    schedule.crash(schedule.any_host());
    const bool has_ledger = std::ranges::any_of(
        schedule.hosts.all, [](const Hosts::Host& host) { return host.up && host.disk.vote.accepted; });
    expect_saved_to_the_end(schedule, schedule.add_coordinator(!has_ledger));
  });
}

TEST(Schedules, AMinorityCannotFoundARun) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3, false);
    for (HostId host = 1; host < schedule.hosts.all.size(); ++host) {
      schedule.coordinators.back().unreachable.insert(host);
    }
    EXPECT_THAT(schedule.finish(schedule.coordinators.back()).reason, testing::StartsWith("no majority"));
  });
}

TEST(Schedules, ARunEndsWithTwoSoundCopiesOfLogsThatRottedUnseen) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(400ms));
    if (seed % 2 == 0) {
      schedule.inflict(Fault::kWorkerDies, schedule.any_host());
      schedule.run_for(schedule.up_to(400ms));
    }
    Disk& disk = schedule.hosts.all[schedule.any_host()].disk;
    for (const auto& [name, length] : disk.files) {
      if (name.starts_with(kLogsFolder)) {
        disk.damaged.insert(name);
      }
    }
    Coordinator& coordinator = schedule.coordinators.back();
    expect_saved_to_the_end(schedule, coordinator);
    for (const StoredFile& log : coordinator.leader.driver()->proposal().ledger.logs()) {
      size_t copies = 0;
      for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
        copies += schedule.hosts.has(host, log) ? 1 : 0;
      }
      EXPECT_GE(copies, 2U) << log.name;
    }
  });
}

// All disks but the last host's go back, and a second coordinator goes on from them. Then that host is seen again.
TEST(Schedules, AHostThatKnowsBetterExposesRolledBackDisks) {
  uint64_t forks = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.may_fork = true;
    const HostId witness = schedule.hosts.all.size() - 1;
    const std::vector<Hosts::Host> backup = schedule.hosts.all;
    const auto commits = [&](const std::vector<Hosts::Host>& hosts, HostId host) {
      return hosts[host].disk.vote.accepted.value_or(History{}).ledger.version.sequence;
    };
    schedule.run_until([&] { return commits(schedule.hosts.all, witness) >= commits(backup, witness) + 3; });
    const auto has_saved = [&](HostId host) {
      return proven_part_of(schedule.hosts.all[host].disk.vote.ledger()).saved_until > kStart;
    };
    const bool both_save = seed % 4 >= 2;
    schedule.run_until([&] { return !both_save || has_saved(witness); });
    schedule.heal();
    for (HostId host = 0; host < witness; ++host) {
      schedule.hosts.all[host].disk = backup[host].disk;
    }
    Coordinator& second = schedule.add_coordinator();
    second.unreachable.insert(witness);
    schedule.run_until(
        [&] { return !second.alive() || (second.leader.driver() && second.leader.driver()->has_committed()); });
    schedule.run_until([&] { return !both_save || has_saved(0); });
    second.unreachable.clear();
    // It returns to the running coordinator, or is there when the next one starts.
    if (seed % 2 == 0) {
      second.kill();
    }
    const bool witness_has_saved = has_saved(witness);
    const bool must_fail = !schedule.repeatable() && witness_has_saved && (seed % 2 == 1 || has_saved(0));
    // If only the witness has saved anything, its history prevails, but the other disks have forgotten its files.
    const auto is_gone = [&](const StoredFile& file) {
      for (HostId host = 0; host <= witness; ++host) {
        if (schedule.hosts.has(host, file)) {
          return false;
        }
      }
      return true;
    };
    const bool lacks_files =
        !schedule.repeatable() && witness_has_saved &&
        std::ranges::any_of(schedule.hosts.all[witness].disk.vote.accepted.value_or(History{}).files(), is_gone);
    Coordinator& informed = seed % 2 == 0 ? schedule.add_coordinator() : second;
    const Verdict verdict = schedule.finish(informed);
    EXPECT_TRUE(Schedule::reports_two_histories(informed)) << verdict.reason;
    // A coordinator that has saved nothing makes way for one that goes on from the witness's history.
    if (must_fail && seed % 2 == 1 && !has_saved(0)) {
      EXPECT_EQ(verdict.kind, Verdict::Kind::kSuperseded) << verdict.reason;
      const Verdict next = schedule.finish(schedule.add_coordinator());
      EXPECT_EQ(next.kind, lacks_files ? Verdict::Kind::kFailed : Verdict::Kind::kEnded) << next.reason;
      EXPECT_THAT(next.reason, testing::StartsWith(lacks_files ? "both copies" : ""));
      return;
    }
    EXPECT_EQ(verdict.kind, must_fail || lacks_files ? Verdict::Kind::kFailed : Verdict::Kind::kEnded)
        << verdict.reason;
    EXPECT_THAT(verdict.reason, testing::StartsWith(must_fail     ? "the run has two histories"
                                                    : lacks_files ? "both copies"
                                                                  : ""));
    forks += must_fail ? 1 : 0;
  });
  EXPECT_GT(forks, 0U);
}

TEST(Schedules, AnInterruptEndsWithACheckpointThatResumeStartsFrom) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 1);
    schedule.run_for(400ms + schedule.up_to(1s));
    Coordinator& first = schedule.coordinators.back();
    first.leader.interrupt();
    const Verdict verdict = schedule.finish(first);
    EXPECT_TRUE(verdict.kind == Verdict::Kind::kEnded || verdict.reason == "interrupted") << verdict.reason;
    schedule.heal();
    EXPECT_EQ(schedule.finish(schedule.add_coordinator()).kind, Verdict::Kind::kEnded);
  });
}

TEST(Schedules, AnInterruptDoesNotWaitForGuestsThatAreSlowToReachTheCheckpoint) {
  uint64_t given_up = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(500ms));
    schedule.hosts.time_for_interval = 5min;
    schedule.run_for(schedule.up_to(50ms));
    Coordinator& coordinator = schedule.coordinators.back();
    const WallTime began = schedule.timeline.now;
    coordinator.leader.interrupt();
    const Verdict verdict = schedule.finish(coordinator);
    EXPECT_EQ(verdict.kind, Verdict::Kind::kInterrupted);
    // The model writes a checkpoint as slowly as it runs, and that is waited for.
    if (verdict.reason != "interrupted") {
      EXPECT_LT(schedule.timeline.now - began, 16s);
      ++given_up;
    }
  }
  EXPECT_GT(given_up, 10U);
}

TEST(Schedules, ARunGetsOnThoughAHostFailsEveryFewSecondsFromItsStart) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 4, false);
    schedule.hosts.time_for_interval = 300ms;
    schedule.coordinators.back().kill();
    schedule.leave_pace_of_checkpoints_open();
    Coordinator& coordinator = schedule.add_coordinator(true);
    for (int faults = 0; faults < 40 && coordinator.alive(); ++faults) {
      schedule.run_for(3s);
      for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
        schedule.hosts.report(host, Trouble::Kind::kWorker);
      }
    }
    EXPECT_EQ(coordinator.leader.verdict().value_or(Verdict{}).kind, Verdict::Kind::kEnded);
  }
}

TEST(Schedules, NoRehearsalBeginsWhileAResumeReadsTheLogs) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(500ms));
    schedule.heal();
    Coordinator& coordinator = schedule.add_coordinator();
    coordinator.time_to_read_logs = 3s;
    schedule.run_for(1s);
    coordinator.unreachable.insert(schedule.any_host());
    expect_saved_to_the_end(schedule, coordinator);
  });
}

}  // namespace
}  // namespace simclock::cluster::model
