// Disks that are restored from snapshots, and the second histories that they can begin.

#include "cluster/detached/detaching.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

using testing::HasSubstr;

void make_long(Schedule& schedule) {
  schedule.guests.intervals = 120;
  schedule.guests.time_for_interval = 400ms;
}

void expect_collected(Schedule& schedule, Instant saved) {
  const Summary& collected = schedule.finish(schedule.collect());
  EXPECT_GE(collected.saved_until_ns, to_ns(saved)) << collected.reason;
}

bool has_set_a_history_aside(Schedule& schedule, HostId host) {
  return schedule.hosts[host]->disk.find(Audit::run_folder() + "/set-aside") != nullptr;
}

// The snapshot is of host0, from when it was one of two voters and broke their tie. Returns what is saved.
Instant restore_host0_behind_a_cut(Schedule& schedule, bool was_drained, bool has_ended) {
  make_long(schedule);
  detach(schedule);
  await_saving(schedule, 3);
  was_drained ? void(retire(schedule, 1)) : schedule.crash(1);
  await_saving(schedule, 2);
  const Disk::File snapshot = schedule.hosts[0]->disk.back_up();
  schedule.start_agent(1);
  await_saving(schedule, 3);
  has_ended ? schedule.expect_completed(attach(schedule)) : schedule.run_for(8s);
  const Instant saved = schedule.ledger().announceable_until;
  const Duration apart = was_drained ? 16s : 6s;  // A command waits twice for the hosts that it does not reach.
  schedule.guests.gate = was_drained ? records::start_of(110) : kNever;
  schedule.after(apart + 5s, [&] { schedule.guests.gate = kNever; });
  for (const HostId other : {1, 2}) {
    schedule.cut(*schedule.hosts[0], *schedule.hosts[other], apart);
  }
  schedule.roll_back(0, snapshot);
  schedule.start_agent(0);
  if (was_drained) {
    schedule.run_for(200ms);
    // Its folder is as old as the snapshot.
    const Summary as_it_was{.run = kRun, .epoch = Audit::vote_of(*schedule.hosts[0]).version().epoch.number};
    Command& resumed = schedule.start_command(nullptr, [=](const Invocation& invocation) {
      std::filesystem::create_directories(invocation.results);
      ResultsFolder(invocation.results).write(as_it_was);
      return detach_run(invocation, [](const Invocation& given) { return resume_run(given, {.run = kRun}); });
    });
    for (const HostId other : {1, 2}) {
      schedule.cut(resumed.machine, *schedule.hosts[other]);
    }
  }
  schedule.run_for(apart);
  return saved;
}

TEST(OldDisks, OneDoesNotElectItselfBecauseAnotherHostWasDownAtTheSnapshot) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    const Instant saved = restore_host0_behind_a_cut(schedule, false, seed % 2 == 0);
    schedule.run_up_to(3s);
    expect_collected(schedule, saved);
    schedule.expect_saved_to_the_end(attach(schedule));
    EXPECT_FALSE(has_set_a_history_aside(schedule, 0));
  });
}

TEST(OldDisks, OneThatAResumeElectsGivesWayToWhatWasSavedFurther) {
  Tally set_aside;
  for_each_seed(6, [&](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.audit.may_fork = true;
    const Instant saved = restore_host0_behind_a_cut(schedule, true, seed % 3 == 0);
    schedule.run_up_to(3s);
    expect_collected(schedule, saved);
    schedule.expect_saved_to_the_end(attach(schedule));
    schedule.run_for(20s);
    expect_collected(schedule, schedule.guests.end());
    set_aside += has_set_a_history_aside(schedule, 0) ? 1 : 0;
  });
  set_aside.expect_at_least(3);
}

TEST(OldDisks, OneFromWhenTheRunHadTwoHostsStartsNothingByItself) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(2, 2);
    make_long(schedule);
    schedule.guests.repeat = seed % 4 < 2;
    schedule.guests.gate = records::start_of(100);
    Machine* desk = &detach(schedule).machine;
    await_saving(schedule, 2);
    const Disk::File snapshot = schedule.hosts[0]->disk.back_up();
    for (const HostId added : {schedule.add_host(), schedule.add_host()}) {
      schedule.run_for(500ms);
      ASSERT_EQ(schedule.finish(add(schedule, added, desk)).reason, "");
    }
    ASSERT_EQ(schedule.finish(drain(schedule, 1, desk)).reason, "");
    schedule.wipe(1);
    if (seed % 2 == 0) {
      schedule.start_agent(1);
    }
    ASSERT_EQ(schedule.finish(stop(schedule, desk)).reason, "");
    schedule.run_for(5s);
    const uint64_t elections = schedule.count<Prepare>();
    schedule.roll_back(0, snapshot);
    schedule.start_agent(0);
    schedule.run_for(1s);
    EXPECT_THAT(schedule.finish(attach(schedule)).reason, HasSubstr("its disk may be an old one"));
    EXPECT_THAT(schedule.finish(schedule.resume()).reason, HasSubstr("does not show that its disk is up to date"));
    EXPECT_THAT(schedule.finish(resume_detached(schedule)).reason, HasSubstr("its disk is up to date"));
    // What `collect` takes from that disk is no second witness.
    Command& collected = schedule.collect();
    schedule.finish(collected);
    EXPECT_THAT(schedule.finish(schedule.resume(&collected.machine)).reason, HasSubstr("its disk is up to date"));
    EXPECT_EQ(schedule.count<Prepare>(), elections);
    schedule.guests.gate = kNever;
    schedule.cluster_file = cluster_file_of({0, 2, 3});
    schedule.expect_saved_to_the_end(schedule.resume(desk));
  });
}

TEST(OldDisks, OneFromWhenTheRunHadOneHostDoesNotForkARunThatDoesNotRepeat) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(1, 1);
    make_long(schedule);
    schedule.guests.repeat = false;
    schedule.guests.gate = records::start_of(100);
    Command& run = schedule.run();
    const Disk::File snapshot = schedule.hosts[0]->disk.back_up();
    schedule.cluster_file_of_trials = cluster_file_of({0, 1, 2});
    for (const HostId added : {schedule.add_host(), schedule.add_host()}) {
      schedule.run_for(500ms);
      ASSERT_EQ(schedule.finish(add(schedule, added, &run.machine)).reason, "");
    }
    await_saving(schedule, 3);
    schedule.crash(run);
    schedule.roll_back(0, snapshot);
    schedule.start_agent(0);
    schedule.run_for(1s);
    schedule.guests.gate = kNever;
    const uint64_t elections = schedule.count<Prepare>();
    EXPECT_THAT(schedule.finish(schedule.resume()).reason, HasSubstr("List the run's other hosts"));
    EXPECT_EQ(schedule.count<Prepare>(), elections);
    schedule.cluster_file = cluster_file_of({0, 1, 2});
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

TEST(OldDisks, AStoppedRunGoesOnInItsOwnFolderOnceItsOnlyHostHasRestarted) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(1, 1);
    make_long(schedule);
    schedule.guests.repeat = false;
    Machine& desk = detach(schedule).machine;
    schedule.run_for(5s);
    ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    schedule.kill_agent(0);
    schedule.start_agent(0);
    schedule.run_for(1s);
    EXPECT_THAT(schedule.finish(schedule.resume()).reason, HasSubstr("List the run's other hosts"));
    schedule.expect_completed(schedule.resume(&desk));
  });
}

TEST(OldDisks, ADetachedRunThatDoesNotRepeatAwaitsItsUserOnceItsOnlyHostHasRestarted) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(1, 1);
    make_long(schedule);
    schedule.guests.repeat = false;
    schedule.chance_of_a_trial = 0;
    Machine& desk = detach(schedule).machine;
    schedule.run_for(3s);
    const Disk::File snapshot = schedule.hosts[0]->disk.back_up();
    const bool has_grown = seed % 3 > 0;
    if (has_grown) {
      schedule.start_agent(schedule.add_host());
      schedule.run_for(400ms);
      ASSERT_EQ(schedule.finish(add(schedule, 1, &desk)).reason, "");
      await_saving(schedule, 2);
      schedule.crash(1);
      schedule.audit.follows_hosts = false;
      schedule.roll_back(0, snapshot);
    } else {
      schedule.kill_agent(0);
    }
    const uint64_t commits = schedule.count<Commit>();
    schedule.start_agent(0);
    schedule.run_for(1s);
    EXPECT_THAT(schedule.finish(attach(schedule)).reason, HasSubstr("only host has restarted"));
    if (seed % 3 == 2) {
      schedule.finish(stop(schedule));
      EXPECT_THAT(schedule.finish(schedule.resume()).reason, HasSubstr("List the run's other hosts"));
    }
    EXPECT_EQ(schedule.count<Commit>(), commits);
    if (has_grown) {
      EXPECT_THAT(schedule.finish(schedule.resume(&desk)).reason, HasSubstr("List the run's other hosts"));
    } else {
      schedule.expect_completed(schedule.resume(&desk));
    }
  });
}

TEST(OldDisks, OneOfTwoBreaksTheTieOnceItHasCaughtUpOrIfItsUserSaysSo) {
  for_each_seed(4, [](uint64_t seed) {
    const bool catches_up = seed % 2 == 0;
    Schedule schedule(2, 2);
    make_long(schedule);
    schedule.guests.repeat = seed % 4 < 2;
    detach(schedule);
    await_saving(schedule, 2);
    schedule.crash(0);
    if (catches_up) {
      schedule.start_agent(0);
      const Epoch before = schedule.ledger().version.epoch;
      schedule.run_until([&] { return schedule.ledger().last_commit.value_or(Version{}).epoch > before; });
    }
    schedule.wipe(1);
    schedule.heal();
    if (catches_up) {
      return schedule.expect_saved_to_the_end(attach(schedule));
    }
    EXPECT_THAT(schedule.finish(resume_detached(schedule)).reason, HasSubstr("--as-new-run"));
    schedule.audit.follows_hosts = false;
    schedule.audit.may_fork = true;
    schedule.chance_of_a_trial = 0;
    schedule.expect_saved_to_the_end(schedule.start_command(nullptr, [](const Invocation& invocation) {
      return resume_run(invocation, {.run = kRun, .as_new_run = true});
    }));
  });
}

TEST(OldDisks, OneOfTwoResumesIfItsAgentOrTheFolderVouchesForIt) {
  for_each_seed(4, [](uint64_t seed) {
    const bool restarts = seed % 2 == 0;
    Schedule schedule(2, 2);
    make_long(schedule);
    Command& run = schedule.run();
    await_saving(schedule, 2);
    schedule.world.kill(*run.process);
    schedule.kill_agent(1);
    if (restarts) {
      schedule.crash(0);
      schedule.start_agent(0);
      schedule.run_for(1s);
    }
    schedule.expect_completed(schedule.resume(restarts ? &run.machine : nullptr));
  });
}

TEST(OldDisks, AMeasuredHistoryThatHasSavedNothingGivesWayToOneThatHas) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(5, 5);
    make_long(schedule);
    schedule.guests.count = 1;
    schedule.guests.repeat = false;
    schedule.audit.may_fork = true;
    schedule.guests.gate = kStart;
    schedule.run();
    schedule.run_for(5s);
    schedule.heal();
    const Disk::File snapshot = schedule.hosts[2]->disk.back_up();
    schedule.kill_agent(3);
    schedule.kill_agent(4);
    schedule.guests.gate = kNever;
    const auto go_on = [&]() -> Command& { return seed % 2 == 0 ? schedule.resume() : resume_detached(schedule); };
    Command& first = go_on();
    schedule.run_until([&] { return schedule.ledger().announceable_until > records::start_of(20); });
    schedule.crash(first);
    schedule.kill_agent(0);
    schedule.kill_agent(1);
    schedule.roll_back(2, snapshot);
    for (const HostId host : {2, 3, 4}) {
      schedule.start_agent(host);
    }
    schedule.guests.gate = kStart;
    schedule.run_for(1s);
    Command& second = go_on();
    schedule.run_for(10s);
    schedule.start_agent(0);
    schedule.start_agent(1);
    schedule.run_for(10s);
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(seed % 2 == 0 ? second : attach(schedule));
    EXPECT_FALSE(has_set_a_history_aside(schedule, 0));
    EXPECT_TRUE(has_set_a_history_aside(schedule, 2));
  });
}

// host0 and host1 go on without host2. Then host1 is rolled back, and goes on with host2 while host0 is down.
std::pair<Instant, Command*> begin_second_history(Schedule& schedule) {
  make_long(schedule);
  schedule.audit.may_fork = true;
  Command& first = schedule.run();
  await_saving(schedule, 3);
  schedule.kill_agent(2);
  const Disk::File snapshot = schedule.hosts[1]->disk.back_up();
  schedule.run_until([&] { return at_ns(first.summary.saved_until_ns) > records::start_of(80); });
  schedule.crash(first);
  schedule.kill_agent(0);
  schedule.roll_back(1, snapshot);
  schedule.start_agent(1);
  schedule.start_agent(2);
  schedule.run_for(1s);
  Command& second = schedule.resume();
  schedule.run_until([&] { return second.summary.saved_until_ns > 0; });
  await_saving(schedule, 2);
  await_saving(schedule, 2);
  return {at_ns(first.summary.saved_until_ns), &second};
}

TEST(OldDisks, AHostThatSavedMoreKeepsItUntilANewerHistoryHasCaughtUp) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = true;
    const auto [saved, second] = begin_second_history(schedule);
    schedule.start_agent(0);
    while (second->is_alive() && !testing::Test::HasFailure()) {
      schedule.run_for(1s + schedule.up_to(10s));
      expect_collected(schedule, saved);
    }
    schedule.expect_saved_to_the_end(*second);
    EXPECT_TRUE(second->has_said("two histories"));
    EXPECT_EQ(schedule.ledger().members().size(), 3U);
    EXPECT_TRUE(has_set_a_history_aside(schedule, 0));
  });
}

TEST(OldDisks, ResumeGoesOnFromTheHistoryThatWasSavedFurthest) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = true;
    const auto [saved, second] = begin_second_history(schedule);
    schedule.heal();
    const bool is_in_losers_folder = seed % 2 == 1;
    Command& third = schedule.resume(is_in_losers_folder ? &second->machine : nullptr);
    if (!schedule.run_until_next<Prune>() && is_in_losers_folder) {
      EXPECT_THAT(third.summary.reason, HasSubstr("name a new folder"));
      return;
    }
    EXPECT_GE(schedule.ledger().saved_until, saved);
    expect_collected(schedule, saved);
    schedule.expect_saved_to_the_end(third);
  });
}

TEST(OldDisks, CollectTakesAWholeHistoryRatherThanLittleOfALongerOne) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = true;
    Command* second = begin_second_history(schedule).second;
    schedule.crash(*second);
    schedule.remove(0, kLogsFolder);
    schedule.heal();
    const Summary& collected = schedule.finish(schedule.collect());
    EXPECT_THAT(collected.reason, HasSubstr("more was saved than this, but the run has two histories"));
    const Disk& disk = schedule.commands.back().machine.disk;
    const auto kept = from_json_text<Summary>(disk.find(std::string(kResults) + "/summary.json")->bytes, "it");
    EXPECT_GE(kept.saved_until_ns, second->summary.saved_until_ns);
  });
}

TEST(OldDisks, TwoMeasuredHistoriesThatHaveBothSavedAreBothKept) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = false;
    const auto [saved, second] = begin_second_history(schedule);
    schedule.start_agent(0);
    EXPECT_THAT(schedule.finish(*second).reason, HasSubstr("two histories"));
    EXPECT_THAT(schedule.finish(schedule.resume()).reason, HasSubstr("two histories"));
    schedule.cluster_file = cluster_file_of({0});
    expect_collected(schedule, saved);
    schedule.cluster_file = cluster_file_of({1, 2});
    expect_collected(schedule, at_ns(second->summary.saved_until_ns));
  });
}

TEST(OldDisks, ACopyThatJoinsBesideItsOriginalBecomesAnotherDisk) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    detach(schedule);
    await_saving(schedule, 3);
    ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    schedule.roll_back(schedule.add_host(), schedule.hosts[0]->disk.back_up());
    schedule.heal();
    schedule.cluster_file = cluster_file_of({0, 1, 2, 3});
    ASSERT_EQ(schedule.finish(resume_detached(schedule)).reason, "");
    await_saving(schedule, 4);
    EXPECT_EQ(schedule.finish(drain(schedule, 0)).reason, "");
    EXPECT_EQ(schedule.ledger().members(), (Hosts{1, 2, 3}));
  });
}

TEST(OldDisks, ResumeGoesOnFromAWholeHistoryIfTheLongerHasLostALog) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = true;
    schedule.chance_of_a_trial = 0;  // What the first history saved is gone.
    Command* second = begin_second_history(schedule).second;
    schedule.crash(*second);
    schedule.remove(0, kLogsFolder);
    schedule.heal();
    Command& third = schedule.resume(seed % 2 == 0 ? &second->machine : nullptr);
    schedule.expect_saved_to_the_end(third);
    EXPECT_TRUE(third.has_said("two histories"));
    EXPECT_TRUE(has_set_a_history_aside(schedule, 0));
  });
}

TEST(OldDisks, ADetachedRunGoesOnFromAWholeHistoryIfTheLongerHasLostALog) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(3, 3);
    make_long(schedule);
    schedule.guests.repeat = true;
    schedule.audit.may_fork = true;
    schedule.chance_of_a_trial = 0;  // What the first history saved is gone.
    detach(schedule);
    await_saving(schedule, 3);
    const HostId ahead = seed % 3;
    Hosts restored{0, 1, 2};
    restored.erase(ahead);
    std::map<HostId, Disk::File> snapshots;
    std::ranges::for_each(restored, [&](HostId host) { snapshots[host] = schedule.hosts[host]->disk.back_up(); });
    schedule.run_until([&] { return schedule.ledger().announceable_until > records::start_of(80); });
    schedule.cut_all_power();
    schedule.remove(ahead, kLogsFolder);
    std::ranges::for_each(restored, [&](HostId host) { schedule.roll_back(host, snapshots[host]); });
    std::ranges::for_each(restored, [&](HostId host) { schedule.start_agent(host); });
    ASSERT_TRUE(schedule.run_until([&] { return schedule.ledger().members() == restored; }));
    await_saving(schedule, 2);
    await_saving(schedule, 2);
    if (seed >= 3) {
      schedule.cut_all_power();
    }
    schedule.heal();
    ASSERT_TRUE(schedule.run_until([&] { return has_set_a_history_aside(schedule, ahead); }, 20s));
    EXPECT_EQ(schedule.finish(stop(schedule)).reason, "");
    EXPECT_LT(schedule.ledger().saved_until, records::start_of(80));
    schedule.guests.time_for_interval = 4ms;
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

TEST(OldDisks, ALongerHistoryIsNotGivenUpForALogThatItsHostWasSlowToRead) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(3, 3);
    make_long(schedule);
    schedule.guests.repeat = true;
    schedule.audit.may_fork = true;
    schedule.chance_of_a_trial = 0;
    detach(schedule);
    await_saving(schedule, 3);
    const Disk::File snapshot = schedule.hosts[1]->disk.back_up();
    schedule.crash(2);
    schedule.run_until([&] { return schedule.ledger().announceable_until > records::start_of(80); });
    schedule.cut_all_power();
    schedule.roll_back(1, snapshot);
    schedule.start_agent(1);
    schedule.start_agent(2);
    ASSERT_TRUE(schedule.run_until([&] { return schedule.ledger().members() == Hosts{1, 2}; }));
    for (int commits = 0; commits < 12; ++commits) {
      await_saving(schedule, 2);
    }
    schedule.cut_all_power();
    std::ranges::for_each(Hosts{0, 1, 2}, [&](HostId host) { schedule.start_agent(host); });

    // It has answered that it has the logs by the time that it first reads one.
    Disk& disk = schedule.hosts[0]->disk;
    bool has_hung = false;
    disk.on_read = [&](const Inode& file) {
      const auto is_it = [&](const auto& each) { return each.second.get() == &file; };
      if (!has_hung && std::ranges::any_of(disk.files_under(Audit::run_folder() + "/records"), is_it)) {
        has_hung = true;
        disk.hangs_until = schedule.world.scheduler.now + 9s;
      }
    };
    if (seed % 2 == 1) {
      schedule.run_for(100ms);
      schedule.resume();
    }
    EXPECT_TRUE(schedule.run_until([&] { return has_hung; }));
    disk.on_read = [](const Inode&) {};
    schedule.run_for(15s);
    EXPECT_FALSE(has_set_a_history_aside(schedule, 0));
    expect_collected(schedule, records::start_of(80));
  });
}

// host1 passes a ledger on to host0, without the logs, and is rolled back. host2 has the other copy but never heard of
// that ledger, so it cuts the logs back as it goes on with host1. Returns what is saved.
Instant cut_logs_that_a_newer_ledger_names(Schedule& schedule) {
  make_long(schedule);
  schedule.audit.may_fork = true;
  schedule.chance_of_a_trial = 0;
  Command& first = schedule.run();
  const Disk::File snapshot = schedule.hosts[1]->disk.back_up();
  schedule.kill_agent(0);
  await_saving(schedule, 2);
  await_saving(schedule, 2);
  std::optional<Version> unheard;
  schedule.on_order = [&, logs = schedule.ledger().logs_by_epoch.back().logs](const Order& order) {
    if (const auto* commit = std::get_if<Commit>(&order.body);
        commit != nullptr && !unheard && commit->ledger.logs_by_epoch.back().logs != logs) {
      unheard = commit->ledger.version;
      schedule.pause(*schedule.agents[2], 1h);
    }
  };
  const auto version_on = [&](HostId host) { return Audit::vote_of(*schedule.hosts[host]).version(); };
  EXPECT_TRUE(schedule.run_until([&] { return version_on(1) == unheard; }));
  schedule.on_order = [](const Order&) {};
  schedule.crash(first);
  schedule.kill_agent(2);
  schedule.end_faults();
  schedule.guests.gate = kStart;

  // Twice, so that its epoch is the later one.
  schedule.delay_of = [](const Notice& notice) { return std::holds_alternative<Accepted>(notice.body) ? 1h : 0h; };
  for (int tries = 0; tries < 2; ++tries) {
    schedule.start_agent(0);
    schedule.start_agent(1);
    schedule.run_for(1s);
    const Version before = version_on(0);
    Command& second = schedule.resume();
    EXPECT_TRUE(schedule.run_until([&] { return version_on(0) > before; }));
    schedule.crash(second);
    schedule.kill_agent(0);
    schedule.kill_agent(1);
  }
  schedule.delay_of = [](const Notice&) { return Duration{}; };
  schedule.remove(0, "records/" + unheard.value().epoch.name());  // It may have been quick to fetch them.

  schedule.roll_back(1, snapshot);
  schedule.start_agent(1);
  schedule.start_agent(2);
  schedule.run_for(1s);
  Command& third = schedule.resume();
  EXPECT_TRUE(schedule.run_until_next<Prune>()) << third.summary.reason;
  schedule.run_for(500ms);
  schedule.heal();
  schedule.guests.gate = kNever;
  EXPECT_GT(version_on(0), version_on(2));
  const Vote newest = Audit::vote_of(*schedule.hosts[0]);
  EXPECT_TRUE(std::ranges::any_of(newest.ledger().logs(), [&](const StoredFile& log) {
    const Disk::File copy = schedule.hosts[2]->disk.find(Audit::run_folder() + '/' + log.name);
    return !copy || hash64(as_view(copy->bytes.substr(0, log.length))) != log.checksum;
  }));
  return schedule.audit.saved_until();
}

TEST(OldDisks, ALedgerThatSavedNoMoreAndHasLostALogGivesWayToAWholeOne) {
  for_each_seed(8, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = seed % 4 == 0;
    const Instant saved = cut_logs_that_a_newer_ledger_names(schedule);
    const Summary& collected = schedule.finish(schedule.collect());
    EXPECT_EQ(collected.status, "interrupted") << collected.reason;
    EXPECT_GE(collected.saved_until_ns, to_ns(saved));
    const bool as_new_run = seed % 2 == 1;
    schedule.audit.follows_hosts = !as_new_run;
    Command& resumed = schedule.start_command(nullptr, [=](const Invocation& invocation) {
      return resume_run(invocation, {.run = kRun, .as_new_run = as_new_run});
    });
    if (!as_new_run) {
      EXPECT_TRUE(schedule.run_until([&] { return resumed.summary.saved_until_ns > to_ns(saved); }));
      await_saving(schedule, 3);
      EXPECT_FALSE(schedule.ledger().outcome);
    }
    schedule.guests.time_for_interval = 4ms;
    schedule.expect_saved_to_the_end(resumed);
  });
}

// As above, but the coordinators are deputies, and all the agents are down at the end.
Instant cut_logs_of_a_detached_run(Schedule& schedule) {
  make_long(schedule);
  schedule.audit.may_fork = true;
  schedule.chance_of_a_trial = 0;
  detach(schedule);
  await_saving(schedule, 3);
  HostId restored = 0;
  schedule.on_order = [&](const Order&) {
    restored = std::ranges::find(schedule.hosts, &schedule.world.machine()) - schedule.hosts.begin();
  };
  await_saving(schedule, 3);
  schedule.on_order = [](const Order&) {};
  const HostId ahead = (restored + 1) % 3;
  const HostId unaware = (restored + 2) % 3;
  const Disk::File snapshot = schedule.hosts[restored]->disk.back_up();
  schedule.kill_agent(ahead);
  await_saving(schedule, 2);
  await_saving(schedule, 2);
  std::optional<Version> unheard;
  schedule.on_order = [&, logs = schedule.ledger().logs_by_epoch.back().logs](const Order& order) {
    if (const auto* commit = std::get_if<Commit>(&order.body);
        commit != nullptr && !unheard && commit->ledger.logs_by_epoch.back().logs != logs) {
      unheard = commit->ledger.version;
      schedule.pause(*schedule.agents[unaware], 1h);
    }
  };
  const auto version_on = [&](HostId host) { return Audit::vote_of(*schedule.hosts[host]).version(); };
  EXPECT_TRUE(schedule.run_until([&] { return version_on(restored) == unheard; }));
  schedule.on_order = [](const Order&) {};
  schedule.kill_agent(restored);
  schedule.kill_agent(unaware);
  schedule.end_faults();
  schedule.guests.gate = kStart;

  schedule.delay_of = [](const Notice& notice) { return std::holds_alternative<Accepted>(notice.body) ? 1h : 0h; };
  for (int tries = 0; tries < 2; ++tries) {
    const Version before = version_on(ahead);
    schedule.start_agent(ahead);
    schedule.start_agent(restored);
    EXPECT_TRUE(schedule.run_until([&] { return version_on(ahead) > before; }));
    schedule.kill_agent(ahead);
    schedule.kill_agent(restored);
  }
  schedule.delay_of = [](const Notice&) { return Duration{}; };
  schedule.remove(ahead, "records/" + unheard.value().epoch.name());

  schedule.roll_back(restored, snapshot);
  schedule.start_agent(restored);
  schedule.start_agent(unaware);
  const uint64_t prunings = schedule.count<Prune>();
  EXPECT_TRUE(schedule.run_until([&] { return schedule.count<Prune>() > prunings; }));
  schedule.run_for(500ms);
  schedule.kill_agent(restored);
  schedule.kill_agent(unaware);
  schedule.guests.gate = kNever;
  EXPECT_GT(version_on(ahead), version_on(unaware));
  const Vote newest = Audit::vote_of(*schedule.hosts[ahead]);
  EXPECT_TRUE(std::ranges::any_of(newest.ledger().logs(), [&](const StoredFile& log) {
    const Disk::File copy = schedule.hosts[unaware]->disk.find(Audit::run_folder() + '/' + log.name);
    return !copy || hash64(as_view(copy->bytes.substr(0, log.length))) != log.checksum;
  }));
  return schedule.audit.saved_until();
}

// The hosts start, and may be slow to reach each other.
void stop_before_a_takeover(Schedule& schedule, bool are_slow) {
  for (HostId host = 0; host < 3; ++host) {
    schedule.start_agent(host);
    schedule.cut(*schedule.hosts[host], *schedule.hosts[(host + 1) % 3], are_slow ? 1s : 0s);
  }
  schedule.run_until([&] {
    return std::ranges::all_of(schedule.agents, [&](const Process* each) { return schedule.listening.contains(each); });
  });
  EXPECT_EQ(schedule.finish(stop(schedule)).reason, "");
}

TEST(OldDisks, StopDoesNotPassOnALedgerThatHasLostALog) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = false;
    const Instant saved = cut_logs_of_a_detached_run(schedule);
    stop_before_a_takeover(schedule, seed % 2 == 0);
    const Summary& collected = schedule.finish(schedule.collect());
    EXPECT_EQ(collected.status, "interrupted") << collected.reason;
    EXPECT_GE(collected.saved_until_ns, to_ns(saved));
    schedule.guests.time_for_interval = 4ms;
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

TEST(OldDisks, StopDoesNotSucceedOnOneOfTwoThatMayBeOld) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    detach(schedule);
    ASSERT_TRUE(retire(schedule, 1));
    await_saving(schedule, 2);
    const Disk::File snapshot = schedule.hosts[0]->disk.back_up();
    schedule.start_agent(1);
    await_saving(schedule, 3);
    schedule.kill_agent(1);
    schedule.kill_agent(2);
    schedule.roll_back(0, snapshot);
    schedule.start_agent(0);
    schedule.run_for(1s);
    EXPECT_THAT(schedule.finish(stop(schedule)).reason, HasSubstr("its disk may be an old one"));
    schedule.heal();
    EXPECT_EQ(schedule.finish(stop(schedule)).reason, "");
  });
}

TEST(OldDisks, AResumeWithoutAMajorityRenamesNoDiskAndOneWithItOnlyTheCopy) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    schedule.run();
    schedule.heal();
    schedule.roll_back(schedule.add_host(), schedule.hosts[0]->disk.back_up());
    schedule.heal();
    const auto disk_of = [&](HostId host) { return Audit::vote_of(*schedule.hosts[host]).disk; };
    const uint64_t disk = disk_of(0);
    schedule.cluster_file = "key_file: key\nhosts: [host3:7400, host0:7400, host1:7400, host2:7400]\n";
    schedule.kill_agent(1);
    schedule.kill_agent(2);
    EXPECT_THAT(schedule.finish(schedule.resume()).reason, HasSubstr("no majority"));
    EXPECT_EQ(disk_of(0), disk);
    EXPECT_EQ(disk_of(3), disk);
    schedule.heal();
    schedule.resume();
    await_saving(schedule, 4);
    EXPECT_EQ(disk_of(0), disk);
    EXPECT_NE(disk_of(3), disk);
  });
}

}  // namespace
}  // namespace simclock::schedules
