// Runs that lack a host for a while, and must not end for that.

#include "cluster/detached/detaching.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

// Returns the two hosts that have the last log, once every agent is down.
std::pair<HostId, HostId> save_and_switch_off(Schedule& schedule) {
  schedule.guests.count = 1;
  schedule.guests.intervals = 100;
  schedule.guests.gate = records::start_of(50);
  detach(schedule);
  schedule.run_for(30s);
  schedule.guests.gate = kNever;
  const Hosts keepers = schedule.audit.holders_of(schedule.ledger().logs().back());
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    schedule.kill_agent(host);
    schedule.remove(host, "coordinator");
  }
  return {*keepers.begin(), *keepers.rbegin()};
}

void start_all_but(Schedule& schedule, const Hosts& late) {
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    if (!late.contains(host)) {
      schedule.start_agent(host);
    }
  }
}

TEST(Waiting, ForTheSoundTwinOfADamagedCopyIsNoFailure) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(5, 5);
    const auto [damaged, late] = save_and_switch_off(schedule);
    const StoredFile log = schedule.ledger().logs().back();
    schedule.remove(damaged, "parity");
    schedule.remove(damaged, log.name);
    schedule.hosts[damaged]->disk.put(Audit::run_folder() + "/" + log.name, std::string(log.length, 'x'));
    start_all_but(schedule, {late});
    schedule.run_for(3min);
    schedule.start_agent(late);
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Waiting, ForTheOnlyHostWithRoomIsNoFailure) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    save_and_switch_off(schedule);
    start_all_but(schedule, {0});
    for (int step = 0; step < 6000; ++step) {
      for (const HostId small : {1, 2}) {
        schedule.guests.faults[schedule.hosts[small]].breakdown = {engine::Broken::Cause::kGuestsFillDisk,
                                                                   "it is full"};
      }
      schedule.run_for(10ms);
    }
    schedule.guests.faults.clear();
    schedule.start_agent(0);
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

// host0 is away, and guests find no room on the other two.
bool run_short_of_room(Schedule& schedule, const std::function<bool()>& is_done, Duration patience) {
  for (const WallTime end = schedule.world.scheduler.now + patience;
       !is_done() && schedule.world.scheduler.now < end;) {
    for (const HostId small : {1, 2}) {
      schedule.guests.faults[schedule.hosts[small]].breakdown = {engine::Broken::Cause::kGuestsFillDisk, "it is full"};
    }
    schedule.run_for(10ms);
  }
  return is_done();
}

TEST(Waiting, ForRoomIsNamedByAttachThoughTheHostsKeepTrying) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.settings.host_timeout = 5s;
    save_and_switch_off(schedule);
    start_all_but(schedule, {0});
    run_short_of_room(
        schedule, [] { return false; }, 1s);
    std::set<std::string> notes;
    Command& attached = schedule.start_command(nullptr, [&](Invocation invocation) {
      invocation.observer.on_progress = [&](const ProgressLine& line, const Summary&) { notes.insert(line.note); };
      return attach_run(invocation, kRun);
    });
    EXPECT_TRUE(run_short_of_room(
        schedule, [&] { return !attached.is_alive(); }, 90s));
    EXPECT_THAT(attached.summary.reason, testing::ContainsRegex("does not fit.*host0.*still left to its hosts"));
    EXPECT_THAT(notes, testing::Contains(testing::ContainsRegex("waiting.*does not fit")));
  });
}

TEST(Waiting, ForRoomIsEndedByAnAdditionHoweverLongTheHostsRest) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    save_and_switch_off(schedule);
    start_all_but(schedule, {0});
    const HostId large = schedule.add_host();
    // Until they have begun a rest that is longer than any command's patience.
    run_short_of_room(
        schedule, [] { return false; }, 3min);
    const uint64_t tries = schedule.count<Prepare>();
    ASSERT_TRUE(run_short_of_room(
        schedule, [&] { return schedule.count<Prepare>() > tries; }, 5min));
    run_short_of_room(
        schedule, [] { return false; }, 30s);
    Command& adding = add(schedule, large);
    ASSERT_TRUE(run_short_of_room(
        schedule, [&] { return schedule.ledger().members().contains(large); }, 1min));
    schedule.guests.faults[schedule.hosts[1]] = schedule.guests.faults[schedule.hosts[2]] = {};
    EXPECT_EQ(schedule.finish(adding).reason, "");
  });
}

TEST(Waiting, ForRoomKeepsNoDrainWaitingWithoutEnd) {
  for_each_seed(3, [](uint64_t seed) {
    Schedule schedule(3, 3);
    save_and_switch_off(schedule);
    start_all_but(schedule, {0});
    run_short_of_room(
        schedule, [] { return false; }, 20s);
    const Command& draining = drain(schedule, seed % 3);
    EXPECT_TRUE(run_short_of_room(
        schedule, [&] { return !draining.is_alive(); }, 2min));
  });
}

TEST(Waiting, ForAMajorityIsNotCalledChoosingACoordinator) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    save_and_switch_off(schedule);
    start_all_but(schedule, {0, 1});
    schedule.run_for(1s);
    std::set<std::string> notes;
    schedule.finish(schedule.start_command(nullptr, [&](Invocation invocation) {
      invocation.observer.on_progress = [&](const ProgressLine& line, const Summary&) { notes.insert(line.note); };
      return attach_run(invocation, kRun);
    }));
    EXPECT_THAT(notes, testing::ElementsAre(testing::HasSubstr("no majority")));
  });
}

TEST(Waiting, LeavesAFolderThatCallsNoMoreSavedThanItHas) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = true;
    schedule.guests.intervals = 400;
    Machine& desk = detach(schedule).machine;
    await_saving(schedule, 3);
    schedule.run_for(1s);
    int64_t saved = 0;
    schedule.finish(schedule.start_command(&desk, [&](Invocation invocation) {
      invocation.interrupts = [looks = 0]() mutable { return looks++ / 30; };
      invocation.observer.on_progress = [&](const ProgressLine& line, const Summary& summary) {
        EXPECT_LE(saved = line.saved_until_ns, summary.saved_until_ns);
      };
      return attach_run(invocation, kRun);
    }));
    EXPECT_GT(saved, 0);
  });
}

TEST(Waiting, IsNotEndedByTheTriesOfOneHostWithAFullDisk) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    const auto [full, late] = save_and_switch_off(schedule);
    schedule.leave_free(full, 0);
    start_all_but(schedule, {late});
    schedule.run_for(2min);
    schedule.start_agent(late);
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Waiting, KeepsNoRequestWaitingWithoutEnd) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(5, 5);
    const auto [one, other] = save_and_switch_off(schedule);
    start_all_but(schedule, {one, other});
    EXPECT_THAT(schedule.finish(drain(schedule, one)).reason, testing::HasSubstr("both copies"));
    EXPECT_FALSE(
        retire(schedule, std::ranges::find(schedule.agents, true, &Process::is_alive) - schedule.agents.begin()));
  });
}

TEST(Waiting, ForHostsThatCannotCallEachOtherIsNoSuccessOfDetaching) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(10);
    schedule.run();
    schedule.heal();
    for (const HostId host : {0, 1, 2}) {
      schedule.cut(*schedule.hosts[host], *schedule.hosts[(host + 1) % 3]);
    }
    EXPECT_THAT(schedule.finish(resume_detached(schedule)).reason, testing::HasSubstr("may not reach each other"));
  });
}

TEST(Waiting, ForTheRefillFromTheFolderIsPartOfDetaching) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(5, 5);
    schedule.guests.count = 1;
    schedule.guests.repeat = true;
    schedule.guests.gate = records::start_of(10);
    schedule.chance_of_a_trial = 0;
    Machine& desk = schedule.run().machine;
    schedule.run_for(10s);
    const Hosts keepers = schedule.audit.holders_of(schedule.ledger().logs().back());
    schedule.heal();
    Hosts left{0, 1, 2, 3, 4};
    for (const HostId host : keepers) {
      schedule.world.cut_power(*schedule.hosts[host]);
      schedule.wipe(host);
      left.erase(host);
    }
    schedule.cluster_file = cluster_file_of(left);
    schedule.delay_of = [](const Notice& notice) {
      return std::holds_alternative<PartWanted>(notice.body) ? 400ms : 0ms;
    };
    const auto resume = [](const Invocation& invocation) { return resume_run(invocation, {}); };
    Command& detaching =
        schedule.start_command(&desk, [&](const Invocation& given) { return detach_run(given, resume); });
    ASSERT_TRUE(schedule.finish(detaching).detached) << detaching.summary.reason;
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(SavedStates, AreMadeThoughAHostIsLostInTheirCheckpoint) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = true;
    schedule.guests.gate = schedule.settings.stop_at = records::start_of(10);
    schedule.settings.checkpoint_every = 1h;
    Command& run = schedule.begin_run();
    ASSERT_TRUE(schedule.run_until_next<EndHold>());
    HostId runner = 0;
    while (!schedule.has_workers(runner)) {
      ++runner;
    }
    schedule.crash(runner);
    EXPECT_TRUE(schedule.finish(run).holds_state) << run.summary.reason;
  });
}

}  // namespace
}  // namespace simclock::schedules
