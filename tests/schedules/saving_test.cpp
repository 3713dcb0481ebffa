// Where copies lie as the members change, and faults that once stopped all saving.

#include <fmt/format.h>

#include <thread>

#include "cluster/detached/host_change.h"
#include "cluster/protocol/lineage.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

using enum HostRequest::Kind;

void name_racks(Schedule& schedule, std::string_view racks) {
  std::string& file = schedule.cluster_file;
  for (HostId host = 0; host < racks.size(); ++host) {
    const std::string address = fmt::format("host{}:7400", host);
    file.replace(file.find(address), address.size(), fmt::format("{{address: '{}', rack: {}}}", address, racks[host]));
  }
}

// It lasts for minutes.
Command& run_one_guest(Schedule& schedule) {
  schedule.guests.count = 1;
  schedule.guests.intervals = 1000;
  schedule.guests.time_for_interval = 1s;
  schedule.settings.checkpoint_every = 2s;
  Command& run = schedule.run();
  schedule.run_until([&] { return run.summary.saved_until_ns > 0; });
  return run;
}

// Of what has not been recorded yet.
bool saves_more(Schedule& schedule, Command& run, size_t members, Duration patience = 30s) {
  const WallTime limit = schedule.world.scheduler.now + patience;
  std::optional<Instant> goal;
  const auto is_done = [&] {
    if (!goal && schedule.ledger().members().size() == members) {
      goal = schedule.ledger().shown_until + 1s;
    }
    return goal && at_ns(run.summary.saved_until_ns) > *goal;
  };
  schedule.run_until([&] { return is_done() || !run.is_alive() || schedule.world.scheduler.now > limit; });
  return is_done();
}

Command& change(Schedule& schedule, HostRequest::Kind kind, HostId host) {
  return schedule.start_command(nullptr, [=](const Invocation& invocation) {
    std::this_thread::sleep_for(200ms);  // A new agent is yet to listen.
    change_hosts(invocation.results, invocation.cluster_file, kRun, {kind, fmt::format("host{}:7400", host)});
    return Summary{.status = "done"};
  });
}

HostId runner(const Schedule& schedule) {
  HostId host = 0;
  while (!schedule.has_workers(host)) {
    ++host;
  }
  return host;
}

// Of the growing log.
Hosts partners(const Schedule& schedule) {
  Hosts hosts = schedule.audit.holders_of(schedule.ledger().logs().back());
  hosts.erase(runner(schedule));
  return hosts;
}

TEST(Saving, AStopgapCopyInTheOwnersRackDoesNotStandInForOneInAnother) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(7, 7);
    const std::string_view racks = "aaaabbb";
    name_racks(schedule, racks);
    for (HostId host = 0; host < racks.size(); ++host) {
      schedule.hosts[host]->cores = racks[host] == 'a' ? 3 : 1;
    }
    Command& run = run_one_guest(schedule);
    ASSERT_EQ(racks[runner(schedule)], 'a');
    std::ranges::for_each(Hosts{4, 5, 6}, [&](HostId host) { schedule.kill_agent(host); });
    ASSERT_TRUE(saves_more(schedule, run, 4));
    EXPECT_TRUE(run.has_said("only hosts of rack a were left"));
    std::ranges::for_each(Hosts{4, 5, 6}, [&](HostId host) { schedule.start_agent(host); });
    ASSERT_TRUE(saves_more(schedule, run, 7));
    for (const size_t members : {6, 5}) {
      schedule.kill_agent(*partners(schedule).rbegin());
      ASSERT_TRUE(saves_more(schedule, run, members));
      ASSERT_EQ(racks[*partners(schedule).rbegin()], 'b');
    }
  });
}

TEST(Saving, ADrainThatLeavesOneRackIsWarnedOf) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(4, 4);
    name_racks(schedule, "bcaa");
    Command& run = run_one_guest(schedule);
    for (const HostId host : {1, 0}) {
      EXPECT_FALSE(run.has_said("rack"));
      EXPECT_EQ(schedule.finish(change(schedule, kDrain, host)).status, "done");
    }
    EXPECT_TRUE(run.has_said("only hosts of rack a were left"));
  });
}

TEST(Saving, AWitnessKeepsTheThirdCopy) {
  Tally witnesses;
  for_each_seed(20, [&](uint64_t seed) {
    Schedule schedule(3, 3 + seed % 2);
    schedule.settings.copies = 3;
    schedule.guests.time_for_interval = 600ms;
    Command& run = schedule.run();
    schedule.run_up_to(1s);
    schedule.cut(*schedule.hosts[1], *schedule.hosts[2]);
    if (schedule.hosts.size() > 3) {
      schedule.after(schedule.up_to(5s), [&] { schedule.kill_agent(3); });
    }
    Instant saved = schedule.ledger().saved_until;
    schedule.on_order = [&](const Order&) {
      const Ledger& ledger = schedule.ledger();
      if (ledger.saved_until > std::exchange(saved, ledger.saved_until)) {
        witnesses += ledger.members().size() < 3 ? 1 : 0;
        for (const StoredFile& file : schedule.audit.proposal().files()) {
          EXPECT_GE(schedule.audit.holders_of(file).size(), 3U) << file.name;
        }
      }
    };
    schedule.expect_saved_to_the_end(run);
    EXPECT_EQ(run.summary.copies, 3U);
  });
  witnesses.expect_at_least(20);
}

TEST(Saving, AHostThatIsDrainedWhileItIsCalledStaysOut) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(4, 4);
    schedule.settings.host_timeout = 5s;
    Command& run = run_one_guest(schedule);
    const HostId hung = *partners(schedule).begin();
    // It is given up after one timeout, and wakes in the midst of the call that follows.
    schedule.pause(*schedule.agents[hung], 9s);
    schedule.run_for(5500ms);
    EXPECT_EQ(schedule.finish(change(schedule, kDrain, hung)).status, "done");
    schedule.run_for(10s);
    EXPECT_FALSE(schedule.ledger().electorates.back().contains(hung));
    EXPECT_TRUE(saves_more(schedule, run, 3));
    EXPECT_EQ(schedule.finish(change(schedule, kAdd, hung)).status, "done");
    EXPECT_TRUE(saves_more(schedule, run, 4));
  });
}

TEST(Saving, GoesOnIfAHostFallsSilentInItsDrain) {
  for_each_seed(10, [](uint64_t) {
    Schedule schedule(3, 4);
    schedule.settings.host_timeout = 5s;
    Command& run = run_one_guest(schedule);
    schedule.run_until([&] { return run.summary.checkpoint_ns > 0; });
    const HostId leaver = *partners(schedule).begin();
    // By then it has listed its files, and the repair can be done without it.
    bool is_repairing = false;
    schedule.on_order = [&](const Order& order) {
      const auto* request = std::get_if<Obtain>(&order.body);
      is_repairing |= request != nullptr && request->purpose == Obtain::Purpose::kKeep;
    };
    change(schedule, kDrain, leaver);
    ASSERT_TRUE(schedule.run_until([&] { return is_repairing; }));
    // The repair ends in the midst of a commit, which then waits for the leaver.
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      schedule.hosts[host]->disk.added_sync_time = host == leaver ? 1min : 200ms;
    }
    schedule.run_for(4s);
    std::ranges::for_each(schedule.hosts, [](Machine* host) { host->disk.added_sync_time = 0s; });
    schedule.crash(leaver);
    EXPECT_TRUE(saves_more(schedule, run, schedule.hosts.size() - 1));
  });
}

TEST(Saving, AStallThatNoHostOwnsUpToIsRecoveredFrom) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    Command& run = run_one_guest(schedule);
    schedule.delay_of = [&, is_first = true](const Notice& notice) mutable {
      const auto* answer = std::get_if<Obtained>(&notice.body);
      return answer != nullptr && answer->read.empty() && std::exchange(is_first, false) ? 130s : 0s;
    };
    schedule.run_for(126s);
    EXPECT_TRUE(saves_more(schedule, run, 3));
    ASSERT_FALSE(run.summary.recoveries.empty());
    EXPECT_THAT(run.summary.recoveries[0].cause, testing::HasSubstr("saving has stalled"));
  });
}

TEST(Saving, ASlowResultsDiskLosesNothingOfARunThatDoesNotRepeat) {
  for_each_seed(10, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = false;
    schedule.guests.intervals = 60;
    schedule.guests.time_for_interval = 300ms;
    Command& run = schedule.run();
    schedule.run_until([&] { return run.summary.saved_until_ns > 0; });
    run.machine.disk.added_sync_time = 5s;
    schedule.run_for(1s);
    // The epoch ends between the proposal of a checkpoint and its announcement.
    schedule.run_until([&, last = schedule.ledger().checkpoint] { return schedule.ledger().checkpoint != last; });
    schedule.kill_agent(runner(schedule));
    run.machine.disk.added_sync_time = 0s;
    schedule.expect_saved_to_the_end(run);
  });
}

TEST(Saving, AHostThatIsNeededIsAwaitedHoweverOftenItHasFailedBetweenCommits) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(2, 2);
    Command& run = run_one_guest(schedule);
    for (size_t faults = 1; faults <= 7; ++faults) {
      schedule.hosts[0]->disk.syncs_to_fail = 1;
      schedule.run_until([&] { return !run.is_alive() || run.summary.recoveries.size() >= faults; });
      ASSERT_TRUE(saves_more(schedule, run, 2, 1min)) << run.summary.reason;
    }
  });
}

TEST(Requests, AHostThatReachesNoOtherIsRefused) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    Command& run = run_one_guest(schedule);
    const HostId added = schedule.add_host();
    for (HostId host = 0; host < added; ++host) {
      schedule.cut(*schedule.hosts[host], *schedule.hosts[added], 20s);
    }
    EXPECT_THAT(schedule.finish(change(schedule, kAdd, added)).reason, testing::HasSubstr("does not reach"));
    EXPECT_FALSE(saves_more(schedule, run, 4, 40s));
    EXPECT_EQ(schedule.finish(change(schedule, kAdd, added)).reason, "");
    EXPECT_TRUE(saves_more(schedule, run, 4, 1min));
  });
}

TEST(Requests, AnInterruptDoesNotWaitForAReplay) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(5, 5);
    schedule.guests.repeat = true;
    schedule.guests.chance_that_traffic_was_not_kept = schedule.guests.chance_that_a_replay_differs = 0;
    schedule.guests.intervals = 1000;
    schedule.guests.time_for_interval = 1s;
    schedule.settings.checkpoint_every = 1h;
    Command& run = schedule.run();
    schedule.run_for(70s);
    schedule.kill_agent(runner(schedule));
    schedule.run_until_next<Start>();
    schedule.run_for(1s);
    ++run.interrupts;
    schedule.run_for(20s);
    EXPECT_FALSE(run.is_alive());
    EXPECT_EQ(run.summary.status, "interrupted");
  });
}

TEST(Saving, CollectCountsNoProofThatOnlyOneHostGotBeforeTheOtherWasStopped) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 500ms;
    detach(schedule);
    await_saving(schedule, 2);
    bool is_cut = false;
    schedule.on_order = [&](const Order& order) {
      const auto* commit = std::get_if<Commit>(&order.body);
      if (commit != nullptr && commit->ledger.committed.saved_until > commit->ledger.announceable_until &&
          !std::exchange(is_cut, true)) {
        schedule.cut(*schedule.hosts[0], *schedule.hosts[1]);
      }
    };
    ASSERT_TRUE(schedule.run_until([&] { return is_cut; }));
    ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    const int64_t saved = schedule.finish(schedule.collect()).saved_until_ns;
    EXPECT_GT(saved, 0);
    schedule.kill_agent(1);
    EXPECT_GE(schedule.finish(schedule.collect()).saved_until_ns, saved);
    schedule.on_order = [](const Order&) {};
  });
}

// The two are cut apart after each ledger of a commit in turn, and `collect` hears both or only the second.
TEST(Saving, WhatCollectCallsSavedStaysSoWhenOneOfTwoGoesOnAlone) {
  Tally ahead;
  for_each_seed(12, [&](uint64_t seed) {
    Schedule schedule(2, 2);
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 500ms;
    schedule.guests.repeat = seed % 4 != 3;
    schedule.settings.checkpoint_every = 1s;
    detach(schedule);
    await_saving(schedule, 2);
    const auto newest = [&](HostId host) { return Audit::vote_of(*schedule.hosts[host]).ledger(); };
    const Instant before = schedule.ledger().saved_until;
    const auto step_of = [&](const Ledger& ledger) {
      return (ledger.saved_until > before) + (ledger.committed.saved_until > before) +
             (ledger.announceable_until > before);
    };
    bool is_cut = false;
    const auto cut_if = [&](bool is_time) {
      if (is_time && !std::exchange(is_cut, true)) {
        schedule.cut(*schedule.hosts[0], *schedule.hosts[1]);
      }
    };
    schedule.on_notice = [&](const Notice&) {
      cut_if(seed % 3 < 2 && std::cmp_equal(step_of(newest(0)), 1 + seed % 3));
    };
    schedule.on_order = [&](const Order&) { cut_if(step_of(schedule.ledger()) == 3); };
    ASSERT_TRUE(schedule.run_until([&] { return is_cut; }));
    schedule.run_for(50ms);
    Command& first = schedule.collect();
    if (seed / 3 % 2 == 1) {
      schedule.cut(first.machine, *schedule.hosts[0]);
    }
    const int64_t saved = schedule.finish(first).saved_until_ns;
    ahead += first.summary.copies == 2 && at_ns(saved) > before ? 1 : 0;
    await_saving(schedule, 1);
    // This one passes the second's proof on.
    if (seed / 6 % 2 == 1) {
      EXPECT_GE(schedule.finish(schedule.collect()).saved_until_ns, saved);
    }
    schedule.kill_agent(1);
    EXPECT_TRUE(schedule.finish(schedule.collect()).saved_until_ns >= saved || first.summary.copies == 1);
    // It still follows the lone host.
    const Command& attached = attach(schedule);
    EXPECT_TRUE(schedule.run_until([&] { return attached.summary.virtual_seconds > saved / 1e9; }, 20s));
    schedule.on_notice = [](const Notice&) {};
    schedule.on_order = [](const Order&) {};
  });
  ahead.expect_at_least(3);
}

// The two cannot reach each other, so one goes on alone. A `resume` has the other accept a ledger of that time.
TEST(Saving, CollectDoesNotCallLostWhatALoneHostNeverSaved) {
  Tally short_of_shown;
  for_each_seed(32, [&](uint64_t) {
    Schedule schedule(2, 2);
    schedule.guests.intervals = 1000;
    schedule.guests.time_for_interval = 500ms;
    Command& run = schedule.run();
    await_saving(schedule, 2);
    schedule.cut(*schedule.hosts[0], *schedule.hosts[1]);
    const auto is_ahead = [](const Ledger& ledger) { return ledger.shown_until > ledger.saved_until + 300ms; };
    ASSERT_TRUE(schedule.run_until([&] { return is_ahead(schedule.ledger()); }));
    const HostId lone = *schedule.ledger().members().begin();
    const auto others = [&] { return Audit::vote_of(*schedule.hosts[1 - lone]).ledger(); };
    schedule.crash(run);
    Command& resume = schedule.resume();
    if (!schedule.run_until([&] { return is_ahead(others()) && others().members().size() == 1; }, 30s)) {
      return;
    }
    schedule.crash(resume);
    schedule.kill_agent(lone);

    Command& collect = schedule.collect();
    const Summary& summary = schedule.finish(collect);
    EXPECT_EQ(summary.status, "interrupted") << summary.reason;
    EXPECT_GE(at_ns(summary.saved_until_ns), others().announceable_until);
    short_of_shown += collect.has_said("were never saved") && collect.has_said(host_name(lone)) ? 1 : 0;
  });
  short_of_shown.expect_at_least(3);
}

TEST(Saving, ANewRunThatDoesNotRepeatGoesOnFromTheHostThatALoneOneLeftBehind) {
  Tally tried;
  for_each_seed(16, [&](uint64_t) {
    Schedule schedule(2, 2);
    schedule.chance_of_a_trial = 0;
    schedule.guests.repeat = false;
    schedule.guests.intervals = 300;
    schedule.guests.time_for_interval = 500ms;
    Command& run = schedule.run();
    await_saving(schedule, 2);
    schedule.cut(*schedule.hosts[0], *schedule.hosts[1]);
    const auto is_ahead = [](const Ledger& ledger) { return ledger.shown_until > ledger.saved_until + 300ms; };
    ASSERT_TRUE(schedule.run_until([&] { return is_ahead(schedule.ledger()); }));
    const HostId lone = *schedule.ledger().members().begin();
    const auto others = [&] { return Audit::vote_of(*schedule.hosts[1 - lone]).ledger(); };
    schedule.crash(run);
    Command& resume = schedule.resume();
    if (!schedule.run_until([&] { return is_ahead(others()) && others().members().size() == 1; }, 30s)) {
      return;
    }
    tried += 1;
    schedule.crash(resume);
    schedule.kill_agent(lone);
    schedule.audit.follows_hosts = false;
    schedule.audit.may_fork = true;
    schedule.guests.time_for_interval = 1ms;
    const Summary& last = schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
      return resume_run(invocation, {.run = kRun, .as_new_run = true});
    }));
    EXPECT_EQ(last.status, "completed") << last.reason;
  });
  tried.expect_at_least(3);
}

// One that is short of room is not kept from the lone host's ledger, so it is a member before it has the logs.
TEST(Saving, CollectGetsAllThatWasSavedFromAHostThatHasJustReturnedToALoneOne) {
  Tally returned;
  for_each_seed(12, [&](uint64_t) {
    Schedule schedule(2, 2);
    schedule.chance_of_a_trial = 0;
    schedule.guests.repeat = true;
    schedule.guests.intervals = 1000;
    schedule.guests.time_for_interval = 500ms;
    Command& run = schedule.run();
    await_saving(schedule, 2);
    schedule.run_for(5s);
    schedule.kill_agent(1);
    const auto is_ahead = [](const Ledger& ledger) { return ledger.shown_until > ledger.saved_until + 2s; };
    ASSERT_TRUE(schedule.run_until([&] { return is_ahead(schedule.ledger()); }));
    const auto others = [&] { return Audit::vote_of(*schedule.hosts[1]).ledger(); };
    schedule.crash(run);
    schedule.remove(0, "checkpoints/");
    schedule.remove(0, "parity/checkpoints/");
    const CheckpointId old = others().checkpoint;
    schedule.hosts[1]->disk.put(Audit::run_folder() + '/' + old.folder() + "/large", std::string(8 << 20, 'x'));
    schedule.leave_free(1, kDiskReserve + (16 << 20));
    schedule.start_agent(1);
    schedule.run_for(1s);
    Command& resume = schedule.resume();
    if (!schedule.run_until([&] { return is_ahead(others()); }, 30s)) {
      return;
    }
    schedule.crash(resume);
    schedule.kill_agent(0);
    const auto is_lacked = [&](const StoredFile& log) { return !Audit::holds(*schedule.hosts[1], log); };
    returned += others().members().size() > 1 && std::ranges::any_of(others().logs(), is_lacked) ? 1 : 0;

    const Summary& summary = schedule.finish(schedule.collect());
    EXPECT_EQ(summary.status, "interrupted") << summary.reason;
    EXPECT_GE(at_ns(summary.saved_until_ns), schedule.audit.saved_until());
  });
  returned.expect_at_least(1);
}

// All lose power while the ledger that proves a commit is on its way, and one host after another stays away.
TEST(Saving, WhatCollectCallsSavedOutlastsAnyOneHost) {
  Tally uneven;
  for_each_seed(40, [&](uint64_t seed) {
    Schedule schedule(3, 3 + seed % 2);
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 500ms;
    schedule.guests.repeat = seed % 4 != 0;
    schedule.settings.checkpoint_every = 1s;
    schedule.run();
    await_saving(schedule, schedule.hosts.size());
    for (Machine* host : schedule.hosts) {
      host->disk.added_sync_time = schedule.up_to(100ms);
    }
    const auto proven_by = [](Machine* host) { return proven_part_of(Audit::vote_of(*host).ledger()).saved_until; };
    const auto count_proofs = [&] {
      return std::ranges::count(schedule.hosts, proven_by(std::ranges::max(schedule.hosts, {}, proven_by)), proven_by);
    };
    ASSERT_TRUE(schedule.run_until([&] { return count_proofs() == 1 + static_cast<int64_t>(seed / 2 % 2); }));
    schedule.cut_all_power();
    uneven += count_proofs() < std::ssize(schedule.hosts) ? 1 : 0;
    int64_t saved = 0;
    for (HostId turn = 0, first = schedule.any_host(); turn <= schedule.hosts.size(); ++turn) {
      schedule.heal();
      schedule.world.cut_power(*schedule.hosts[(first + turn) % schedule.hosts.size()]);
      const Summary& summary = schedule.finish(schedule.collect());
      EXPECT_EQ(summary.status, "interrupted") << summary.reason;
      EXPECT_GE(summary.saved_until_ns, saved);
      saved = summary.saved_until_ns;
    }
    schedule.heal();
    EXPECT_GE(schedule.finish(schedule.collect()).saved_until_ns, saved);
    schedule.guests.time_for_interval = 4ms;
    schedule.expect_saved_to_the_end(schedule.resume());
  });
  uneven.expect_at_least(30);
}

TEST(Saving, TheSummaryCountsNoCopyOnAHostThatIsBackWithAnEmptyDisk) {
  for_each_seed(4, [](uint64_t seed) {
    const bool is_wiped = seed % 4 < 2;
    Schedule schedule(3, 3);
    schedule.guests.count = 1;
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 500ms;
    Command& run = schedule.run();
    await_saving(schedule, 3);
    const Hosts holders = schedule.audit.holders_of(schedule.ledger().logs().front());
    const HostId host = seed % 2 == 0 ? *holders.begin() : *holders.rbegin();
    // The repair takes long.
    schedule.on_order = [&](const Order& order) {
      if (std::holds_alternative<List>(order.body) || std::holds_alternative<Start>(order.body)) {
        schedule.delay_of = [](const Notice& notice) {
          return std::holds_alternative<Obtained>(notice.body) ? 6s : 0s;
        };
      }
    };
    is_wiped ? schedule.wipe(host) : schedule.kill_agent(host);
    schedule.run_for(500ms);
    schedule.start_agent(host);
    schedule.run_for(3s);
    EXPECT_EQ(run.summary.copies, is_wiped ? 1U : 2U);
    schedule.on_order = [](const Order&) {};
    schedule.delay_of = [](const Notice&) { return 0s; };
    EXPECT_TRUE(schedule.run_until([&] { return run.summary.copies == 2; }, 30s));
  });
}

TEST(Saving, ANewFolderClaimsNoThirdCopyBeforeItIsMade) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.count = 1;
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 500ms;
    schedule.run();
    await_saving(schedule, 3);
    schedule.heal();
    schedule.cluster_file += "copies: 3\n";
    schedule.delay_of = [](const Notice& notice) { return std::holds_alternative<Promised>(notice.body) ? 3s : 0s; };
    const Command& resumed = schedule.resume();
    ASSERT_TRUE(schedule.run_until([&] { return resumed.summary.copies == 3; }, 30s));
    EXPECT_EQ(schedule.audit.holders_of(schedule.ledger().logs().front()).size(), 3U);
  });
}

}  // namespace
}  // namespace simclock::schedules
