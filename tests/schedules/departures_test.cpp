// Agents that get SIGTERM, and hosts that are replaced or change their addresses.

#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

using testing::HasSubstr;

void make_long(Schedule& schedule) {
  schedule.guests.intervals = 60;
  schedule.guests.time_for_interval = 600ms;
}

void destroy(Schedule& schedule, HostId host) {
  schedule.crash(host);
  schedule.wipe(host);
}

TEST(Departures, HostsMayBeRetiredInTurnAndDestroyedAsSoonAsTheyExit) {
  for_each_seed(8, [](uint64_t) {
    Schedule schedule(5, 5);
    make_long(schedule);
    detach(schedule);
    await_saving(schedule, 5);
    const HostId second = schedule.random.below(4);
    for (const HostId host : {HostId{4}, second, static_cast<HostId>((second + 1 + schedule.random.below(3)) % 4)}) {
      ASSERT_TRUE(retire(schedule, host));
      destroy(schedule, host);
    }
    Command& attached = attach(schedule);
    schedule.expect_saved_to_the_end(attached);
    EXPECT_TRUE(attached.summary.recoveries.empty()) << attached.summary.recoveries[0].cause;
  });
}

TEST(Departures, EveryAgentMayBeRestartedInTurnAgainAndAgain) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    std::ranges::for_each(schedule.hosts, [](Machine* host) { host->disk.sync_time = 30ms; });
    detach(schedule);
    for (const HostId host : {2, 1, 2, 0}) {
      const Duration before = schedule.world.age();
      await_saving(schedule, 3);
      ASSERT_TRUE(retire(schedule, host));
      schedule.start_agent(host);
      ASSERT_LT(schedule.world.age() - before, 1min);
    }
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Departures, NeedNoLeaveFromACoordinatorThatHangsEvenInTheTakeover) {
  for_each_seed(8, [](uint64_t seed) {
    Schedule schedule(5, 5);
    make_long(schedule);
    detach(schedule);
    await_saving(schedule, 5);
    schedule.agents[4]->paused_until = schedule.world.scheduler.now + 1h;
    schedule.run_up_to(4s);
    EXPECT_TRUE(retire(schedule, 2 + seed % 2));
    EXPECT_FALSE(schedule.ledger().outcome);
    destroy(schedule, 2 + seed % 2);
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Departures, FromARunWithoutACoordinatorOnlyThoseSucceedThatItHasReleased) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(4, 4);
    make_long(schedule);
    Command& run = seed % 2 == 0 ? detach(schedule) : schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 1)).status, "done");
    seed % 2 == 0 ? void(schedule.finish(stop(schedule))) : schedule.crash(run);
    for (const HostId host : {1, 0, 2, 3}) {
      EXPECT_EQ(retire(schedule, host), host == 1) << host_name(host);
    }
    schedule.heal();
    schedule.kill_agent(2);
    schedule.expect_saved_to_the_end(schedule.resume());
    schedule.heal();
    for (const HostId host : {2, 0, 3, 1}) {
      EXPECT_TRUE(retire(schedule, host)) << host_name(host);
    }
  });
}

TEST(Departures, OneFromADiskThatHangsEndsWithAFailure) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    schedule.run();
    schedule.hosts[1]->disk.hangs_until = schedule.world.scheduler.now + 1h;
    schedule.run_for(3s);
    EXPECT_FALSE(retire(schedule, 1));
  });
}

TEST(Departures, AHostThatHasLostItsVoteStillNeedsARelease) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    make_long(schedule);
    Command& run = schedule.run();
    schedule.run_until([&] { return run.summary.checkpoint_ns > 0; });
    schedule.heal();
    schedule.remove(1, seed % 2 == 0 ? "vote" : kCheckpointsFolder);
    EXPECT_FALSE(retire(schedule, 1));
  });
}

TEST(ChangedHosts, OneThatHasLeftMayBeAddedAtANewAddress) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    make_long(schedule);
    Command& run = schedule.run();
    seed % 2 == 0 ? void(schedule.finish(drain(schedule, 1))) : void();
    ASSERT_TRUE(retire(schedule, 1));
    schedule.hosts[1]->name = host_name(11);
    schedule.start_agent(1);
    schedule.run_for(1s);
    EXPECT_EQ(schedule.finish(add(schedule, 11)).reason, "");
    schedule.expect_saved_to_the_end(run);
    EXPECT_EQ(schedule.ledger().members(), (Hosts{0, 1, 2}));
  });
}

TEST(Departures, NoneLeavesTooFewForATakeover) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(5, 5);
    make_long(schedule);
    detach(schedule);
    for (const HostId host : {0, 1}) {
      await_saving(schedule, 5 - host);
      schedule.crash(host);
    }
    await_saving(schedule, 3);
    schedule.guests.gate = records::start_of(55);
    EXPECT_THAT(schedule.finish(drain(schedule, 4)).reason, HasSubstr("no majority, unless host0, host1"));
    EXPECT_EQ(schedule.finish(drain(schedule, 0)).status, "done");
    EXPECT_EQ(schedule.finish(drain(schedule, 4)).status, "done");
    destroy(schedule, 4);
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Departures, NorOneThatBeganJustBeforeOthersFellSilent) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(5, 5);
    make_long(schedule);
    schedule.guests.gate = records::start_of(30);
    schedule.cluster_file =
        "key_file: key\nhosts: [{address: 'host0:7400', rack: a}, {address: 'host1:7400', rack: a}, "
        "'host2:7400', 'host3:7400', 'host4:7400']\n";
    detach(schedule);
    await_saving(schedule, 5);
    for (const HostId silent : {0, 1}) {
      schedule.pause(*schedule.agents[silent], 1h);
    }
    schedule.terminate(4);
    schedule.run_for(2min);
    const Ledger& ledger = schedule.ledger();
    EXPECT_TRUE(has_quorum({undrained_hosts(ledger.charter)}, ledger.electorates.back()));
  });
}

TEST(Departures, OfAllAtOnceLeaveTheRunItsVoters) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(5, 7);
    make_long(schedule);
    schedule.guests.gate = records::start_of(30);
    detach(schedule);
    await_saving(schedule, schedule.hosts.size());
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      schedule.terminate(host);
    }
    schedule.run_for(30s);
    EXPECT_EQ(undrained_hosts(schedule.ledger().charter).size(), schedule.hosts.size());
    EXPECT_EQ(schedule.ledger().members().size(), schedule.hosts.size());
  });
}

TEST(Departures, InTurnLeaveARunThatItsFirstHostRestartsWithThoseThatLeft) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    detach(schedule);
    await_saving(schedule, 3);
    ASSERT_TRUE(retire(schedule, 1));
    schedule.crash(0);
    schedule.crash(2);
    schedule.start_agent(0);
    schedule.start_agent(1);
    schedule.run_for(1s);
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Departures, NeedAReleaseFromARunThatATryAtANewOneHasNotReplaced) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    make_long(schedule);
    Machine& desk = schedule.run().machine;
    await_saving(schedule, 2);
    schedule.heal();
    schedule.on_order = [&](const Order& order) {
      if (std::holds_alternative<Prune>(order.body)) {
        desk.disk.hangs_until = schedule.world.scheduler.now + 1h;
      }
    };
    schedule.audit.follows_hosts = false;
    schedule.start_command(
        &desk, [](const Invocation& invocation) { return resume_run(invocation, {.run = kRun, .as_new_run = true}); });
    ASSERT_TRUE(schedule.run_until_next<Prune>());
    schedule.run_for(5s);
    EXPECT_EQ(schedule.hosts[0]->disk.find(Audit::run_folder() + "/released"), nullptr);
    schedule.on_order = [](const Order&) {};
  });
}

TEST(Departures, NeedNoReleaseFromARunThatWasRefused) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = kStart;
    Command& run = schedule.begin_run();
    schedule.run_until_next<Accepted>();
    for (Machine* host : schedule.hosts) {
      schedule.guests.faults[host].breakdown = {engine::Broken::Cause::kHostUnfit, "it lacks a feature"};
    }
    ASSERT_EQ(schedule.finish(run).status, "error");
    EXPECT_TRUE(retire(schedule, 0) && retire(schedule, 1) && retire(schedule, 2));
  });
}

TEST(ChangedHosts, EveryCommandFindsARunWhoseFirstHostsAreAllGone) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(2, 2);
    make_long(schedule);
    Machine* desk = &detach(schedule).machine;
    for (const HostId old : {0, 1}) {
      const HostId added = schedule.add_host();
      schedule.run_for(500ms);
      ASSERT_EQ(schedule.finish(add(schedule, added, desk)).reason, "");
      ASSERT_EQ(schedule.finish(drain(schedule, old, desk)).reason, "");
      schedule.wipe(old);
    }
    EXPECT_EQ(schedule.finish(stop(schedule, desk)).reason, "");
    EXPECT_EQ(schedule.finish(attach(schedule, desk)).status, "interrupted");
    Command& with_first_file = schedule.resume(desk);
    EXPECT_EQ(schedule.finish(with_first_file).status, "failed");
    EXPECT_TRUE(with_first_file.has_said("the cluster file lacks host3:7400"));
    schedule.expect_saved_to_the_end(resume_by_folder(schedule, *desk));
  });
}

TEST(ChangedHosts, ADrainOutlastsAPowerCutAsSoonAsItIsReported) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    std::ranges::for_each(schedule.hosts, [](Machine* host) { host->disk.sync_time = 40ms; });
    schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 1)).reason, "");
    schedule.cut_all_power();
    schedule.heal();
    schedule.expect_saved_to_the_end(schedule.resume());
    EXPECT_EQ(schedule.ledger().members(), (Hosts{0, 2}));
  });
}

TEST(ChangedHosts, AttachNeverTakesAHandOverForTheEnd) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    std::ranges::for_each(schedule.hosts, [](Machine* host) { host->disk.sync_time = 60ms; });
    detach(schedule);
    Command& attached = attach(schedule);
    await_saving(schedule, 3);
    Command& draining = drain(schedule, 2);
    schedule.run_until([&] { return attached.summary.status != "running"; });
    EXPECT_EQ(attached.summary.status, "completed");
    EXPECT_EQ(schedule.finish(draining).reason, "");
  });
}

TEST(ChangedHosts, ADrainedOneKeepsNoCheckpointAndIsRememberedThoughNoFileListsIt) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(2, 2);
    make_long(schedule);
    Command& run = schedule.run();
    const HostId added = schedule.add_host();
    schedule.run_for(2s);
    ASSERT_EQ(schedule.finish(add(schedule, added)).reason, "");
    schedule.run_for(4s);
    ASSERT_EQ(schedule.finish(drain(schedule, added)).reason, "");
    schedule.run_for(1s);
    for (const auto& [name, file] : schedule.hosts[added]->disk.files_under(Audit::run_folder())) {
      EXPECT_FALSE(name.starts_with(kCheckpointsFolder) && !name.ends_with("/manifest")) << name;
    }
    schedule.heal();
    schedule.resume(&run.machine);
    schedule.run_until_next<Prune>();
    schedule.heal();
    schedule.cluster_file = cluster_file_of({0, 1, added});
    schedule.expect_saved_to_the_end(schedule.resume(&run.machine));
    EXPECT_EQ(schedule.ledger().members(), (Hosts{0, 1}));
  });
}

TEST(ChangedHosts, ADrainedOneStaysOutThoughItIsDownWhenAFileListsItAgain) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    Machine* desk = &schedule.run().machine;
    ASSERT_EQ(schedule.finish(drain(schedule, 2)).reason, "");
    for (const Hosts& listed : {Hosts{0, 1}, Hosts{0, 1, 2}}) {
      schedule.heal();
      schedule.kill_agent(2);
      schedule.cluster_file = cluster_file_of(listed);
      schedule.resume(desk);
      schedule.run_until_next<Prune>();
    }
    schedule.start_agent(2);
    schedule.expect_saved_to_the_end(schedule.commands.back());
    EXPECT_EQ(schedule.ledger().members(), (Hosts{0, 1}));
    const WallTime asked = schedule.world.scheduler.now;
    EXPECT_THAT(schedule.finish(add(schedule, 2)).reason, testing::HasSubstr("no longer running"));
    EXPECT_LT(schedule.world.scheduler.now - asked, 10s);
  });
}

TEST(ChangedHosts, GuestsLeaveTheSparesOnceTheirHostIsBack) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.intervals = 60;
    schedule.guests.time_for_interval = 2s;
    schedule.cluster_file = cluster_file_of({0}) + "spares: ['host1:7400', 'host2:7400']\n";
    schedule.settings.spares = {1, 2};
    Command& run = schedule.run();
    await_saving(schedule, 3);
    schedule.crash(0);
    await_saving(schedule, 2);
    schedule.start_agent(0);
    schedule.run_for(30s);
    EXPECT_TRUE(schedule.has_workers(0) && !schedule.has_workers(1) && !schedule.has_workers(2));
    schedule.expect_saved_to_the_end(run);
  });
}

TEST(ChangedHosts, AMemberIsKnownByItsDiskAtADrainedHostsAddress) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(4, 4);
    make_long(schedule);
    Command& run = schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 0)).reason, "");
    await_saving(schedule, 3);
    schedule.cut_all_power();
    std::swap(schedule.hosts[0]->name, schedule.hosts[1]->name);
    schedule.heal();
    schedule.kill_agent(2 + schedule.random.below(2));
    EXPECT_GE(schedule.finish(schedule.collect()).saved_until_ns, run.summary.saved_until_ns);
    schedule.expect_saved_to_the_end(schedule.resume());
    EXPECT_EQ(schedule.ledger().members().size(), 2U);
  });
}

TEST(ChangedHosts, AttachTellsThemEachOthersNewAddresses) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    detach(schedule);
    await_saving(schedule, 3);
    schedule.cut_all_power();
    for (HostId host = 0; host < 3; ++host) {
      schedule.hosts[host]->name = host_name(host + 10);
    }
    schedule.heal();
    schedule.cluster_file = cluster_file_of({10, 11, 12});
    schedule.expect_saved_to_the_end(attach(schedule));
    EXPECT_EQ(schedule.ledger().members().size(), 3U);
  });
}

TEST(ChangedHosts, AnAddedOneThatTheClusterFileLeavesOutIsNeitherAwaitedNorUsed) {
  for_each_seed(6, [](uint64_t seed) {
    const bool is_dead = seed % 2 == 0;
    Schedule schedule(4, 4);
    make_long(schedule);
    schedule.guests.repeat = true;
    Command& run = schedule.run();
    const HostId added = schedule.add_host();
    schedule.run_until([&] { return run.summary.checkpoint_ns > 0; });
    ASSERT_EQ(schedule.finish(add(schedule, added)).reason, "");
    schedule.heal();
    if (is_dead) {
      schedule.kill_agent(added);
      for (HostId host = 0; host < added; ++host) {
        schedule.remove(host, schedule.audit.proposal().manifest.pieces.front().name);
      }
    } else {
      schedule.cluster_file = cluster_file_of({0, 1, 2, 3, schedule.add_host()});
      schedule.run_for(1s);
    }
    schedule.expect_saved_to_the_end(schedule.resume(&run.machine));
    EXPECT_FALSE(Audit::vote_of(*schedule.hosts[added]).ledger().outcome);
  });
}

TEST(Departures, AHostThatIsTakenBackWhileItAsksTheOthersIsDrainedAgain) {
  for_each_seed(18, [](uint64_t) {
    Schedule schedule(5, 5);
    schedule.guests.intervals = 400;
    schedule.guests.time_for_interval = 500ms;
    schedule.run();
    await_saving(schedule, 5);
    const uint64_t disk = Audit::vote_of(*schedule.hosts[0]).disk;
    Process& agent = *schedule.agents[0];
    // It sleeps through its release, and then waits for a silent host in its canvass.
    schedule.terminate(0);
    ASSERT_TRUE(schedule.run_until_next<HostAnswer>());
    schedule.pause(agent, 1h);
    ASSERT_TRUE(schedule.run_until([&] { return schedule.ledger().releases(disk); }));
    schedule.pause(*schedule.agents[4], 1h);
    await_saving(schedule, 3);
    schedule.pause(agent, 1ms);
    ASSERT_TRUE(schedule.run_until([&] { return !agent.is_alive; }));
    EXPECT_TRUE(schedule.is_drained[&agent]);
    EXPECT_TRUE(schedule.ledger().releases(disk));
  });
}

}  // namespace
}  // namespace simclock::schedules
