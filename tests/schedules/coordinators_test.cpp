// Coordinators that die, are interrupted, or have rivals.

#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

using testing::ContainsRegex;

TEST(Coordinators, AllMachinesMayLosePowerAgainAndAgainAndOneStayOff) {
  for_each_seed(80, [](uint64_t) {
    Schedule schedule(3);
    Machine& desk = schedule.run().machine;
    for (uint64_t left = 1 + schedule.random.below(4); left > 0; --left) {
      schedule.run_up_to(schedule.random.chance(0.5) ? 150ms : 1200ms);
      schedule.cut_all_power();
      schedule.heal();
      if (left == 1 && schedule.ledger().members().size() > 2) {
        schedule.kill_agent(schedule.any_host());
      }
      schedule.resume(&desk);
    }
    schedule.expect_saved_to_the_end(schedule.commands.back());
  });
}

TEST(Coordinators, AFolderThatSaysItHasEndedOutlastsAPowerLoss) {
  for_each_seed(30, [](uint64_t) {
    Schedule schedule(1, 3);
    Command& run = schedule.run();
    schedule.expect_completed(run);
    for (const std::string name : {"summary.json", "hosts.json", "usage.json", "progress.jsonl"}) {
      const Disk::File file = run.machine.disk.find(kResults + ('/' + name));
      EXPECT_TRUE(file == run.machine.disk.find_synced(kResults + ('/' + name)) && file->bytes == file->synced_bytes)
          << name;
    }
    schedule.cut_all_power();
    Audit::check_results(run.machine, run.summary);
  });
}

TEST(Coordinators, AResumeBeforeTheFirstLedgerNeedsOnlyAQuorum) {
  for_each_seed(50, [](uint64_t) {
    Schedule schedule(3);
    Command& run = schedule.begin_run();
    schedule.run_until_next<Prepare>();
    schedule.run_up_to(25ms);
    schedule.crash(run);
    schedule.run_for(1s);
    schedule.crash(schedule.any_host());
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

TEST(Coordinators, AnyFaultAsARunBeginsRefusesItOrIsSurvived) {
  Tally completed;
  for_each_seed(80, [&](uint64_t) {
    Schedule schedule(3);
    Command& run = schedule.begin_run();
    schedule.run_up_to(80ms);
    const HostId victim = schedule.any_host();
    schedule.inflict(schedule.any_fault_before(Fault::kCount), victim);
    if (schedule.finish(run).status == "error" && schedule.audit.saved_until() == kStart) {
      EXPECT_THAT(run.summary.reason, testing::HasSubstr(host_name(victim)));
    } else {
      schedule.expect_saved_to_the_end(run);
      completed += 1;
    }
  });
  completed.expect_at_least(40);
}

TEST(Coordinators, OfTwoResumesAtOnceOneFinishes) {
  for_each_seed(50, [](uint64_t) {
    Schedule schedule(2);
    Command& run = schedule.run();
    schedule.run_up_to(1s);
    schedule.crash(run);
    Command& first = schedule.resume();
    schedule.run_up_to(30ms);
    Command& second = schedule.resume();
    for (Command* command : {&first, &second}) {
      EXPECT_THAT(schedule.finish(*command).reason, ContainsRegex("^$|^another coordinator has taken over"));
    }
    EXPECT_TRUE(first.summary.ended || second.summary.ended);
  });
}

TEST(Coordinators, OfTheSidesOfAnEvenSplitOnlyThatWithTheLowestHostGoesOn) {
  for_each_seed(20, [](uint64_t seed) {
    const size_t hosts = 2 + 2 * (seed % 2);
    Schedule schedule(hosts, hosts);
    Command& run = schedule.run();
    schedule.run_up_to(500ms);
    schedule.crash(run);
    Command& even = schedule.resume();
    Command& odd = schedule.resume();
    for (HostId host = 0; host < hosts; ++host) {
      schedule.cut((host % 2 == 0 ? odd : even).machine, *schedule.hosts[host]);
    }
    EXPECT_THAT(schedule.finish(odd).reason, testing::StartsWith("no majority"));
    EXPECT_THAT(schedule.finish(even).reason, ContainsRegex("^$|^both copies"));
  });
}

TEST(Coordinators, AnInterruptEndsWithACheckpointThatResumeStartsFrom) {
  for_each_seed(50, [](uint64_t) {
    Schedule schedule(1);
    Command& run = schedule.run();
    schedule.run_until([&] { return schedule.guests.intervals_run > 4 * schedule.guests.count; });
    schedule.run_for(300ms);
    schedule.run_up_to(500ms);
    ++run.interrupts;
    if (!schedule.finish(run).ended) {
      EXPECT_EQ(run.summary.reason, "interrupted");
      schedule.on_order = [&](const Order& order) {
        if (const auto* start = std::get_if<Start>(&order.body)) {
          EXPECT_GE(to_ns(start->from.at), std::max<int64_t>(run.summary.checkpoint_ns, 1));
        }
      };
      schedule.expect_completed(schedule.resume(&run.machine));
    }
  });
}

// The audit objects if what `collect` has shown is not what the run goes on from.
TEST(Coordinators, WhatCollectShowsFromSomeHostsTheOthersGoOnFrom) {
  for_each_seed(60, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = false;
    schedule.settings.checkpoint_every = 100ms;
    schedule.run();
    const Instant shown = kStart + schedule.up_to(500ms);
    schedule.run_until([&] { return schedule.ledger().shown_until > shown; });
    Machine* first = nullptr;
    schedule.on_notice = [&](const Notice& notice) {
      first = std::holds_alternative<Accepted>(notice.body) ? &schedule.world.machine() : first;
    };
    schedule.run_until([&] { return first != nullptr; });
    Machine& knows_most = *first;
    schedule.cut_all_power();
    schedule.heal();
    schedule.finish(schedule.collect());
    schedule.world.cut_power(knows_most);
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

TEST(Coordinators, OrdersThatArriveLateFromOneThatWasCutOffHarmNoSuccessor) {
  for_each_seed(50, [](uint64_t) {
    Schedule schedule(3);
    schedule.guests.time_for_interval = 150ms;
    Command& run = schedule.run();
    schedule.run_up_to(300ms);
    const Duration span = 1500ms + schedule.up_to(1s);
    for (Machine* host : schedule.hosts) {
      schedule.world.network.cut_until[{&run.machine, host}] = schedule.world.scheduler.now + span;
    }
    schedule.inflict(Fault::kWorkerDies, schedule.any_host());
    schedule.run_for(300ms);
    schedule.inflict(Fault::kRestart, schedule.any_host());
    schedule.run_for(1100ms);
    schedule.world.kill(*run.process);
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

// There are then hosts that sync only some of the ledgers, and hosts without guests.
TEST(Coordinators, AStormAmongManyHostsCanBeResumed) {
  for_each_seed(25, [](uint64_t) {
    Schedule schedule(9);
    schedule.run();
    schedule.storm(kFirstLossOfData);
    schedule.heal();
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

TEST(Coordinators, AResumeIsNotOutbidByTheOneWhoseWorkersItsElectionStops) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.count = 6;
    schedule.guests.gate = records::start_of(2);
    Command& first = schedule.run();
    schedule.run_for(1s);
    // The first hears of broken links before it hears why, and calls an election of its own.
    schedule.delay_of = [](const Notice& notice) { return std::holds_alternative<Outbid>(notice.body) ? 50ms : 0ms; };
    bool is_struck = false;
    schedule.on_order = [&](const Order& order) {
      if (std::holds_alternative<Prepare>(order.body) && !std::exchange(is_struck, true)) {
        schedule.inflict(Fault::kWorkerDies, 0);
        schedule.hosts[2]->disk.hangs_until = schedule.world.scheduler.now + 600ms;
      }
    };
    Command& second = schedule.resume();
    schedule.run_for(5s);
    schedule.guests.gate = kNever;
    schedule.expect_completed(second);
    EXPECT_THAT(first.summary.reason, testing::HasSubstr("another coordinator"));
    schedule.on_order = [](const Order&) {};
  });
}

TEST(Coordinators, AResumeTriesAgainIfTheOneThatItReplacesOutbidsIt) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(2);
    Command& first = schedule.run();
    schedule.run_for(1s);
    // The second is slow to propose, and the first hears only that its connections break.
    const uint32_t firsts_id = schedule.ledger().version.epoch.coordinator;
    Command& second = schedule.resume();
    uint64_t promises = 0;
    bool is_struck = false;
    schedule.on_order = [&](const Order& order) {
      if (std::holds_alternative<Prepare>(order.body) && !std::exchange(is_struck, true)) {
        schedule.world.network.reset_connections(first.machine, 1);
      }
    };
    schedule.on_notice = [&](const Notice& notice) {
      if (std::holds_alternative<Promised>(notice.body) && notice.epoch.coordinator != firsts_id &&
          ++promises == schedule.hosts.size()) {
        second.process->paused_until = schedule.world.scheduler.now + 900ms;
      }
    };
    schedule.run_for(5s);
    schedule.guests.gate = kNever;
    schedule.expect_completed(second);
    EXPECT_THAT(first.summary.reason, testing::HasSubstr("another coordinator"));
    schedule.on_notice = [](const Notice&) {};
    schedule.on_order = [](const Order&) {};
  });
}

TEST(Coordinators, AResumeWaitsForADiskThatItNeedsAndThatStallsAsItJoins) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.guests.gate = records::start_of(2);
    schedule.run();
    schedule.heal();
    schedule.guests.gate = kNever;
    // A join leaves its syncs to the background, and the next one waits for those.
    schedule.hosts[0]->disk.added_sync_time = 3s;
    Command& frozen = schedule.resume();
    schedule.on_order = [&](const Order&) { frozen.process->paused_until = schedule.world.scheduler.now + 1h; };
    ASSERT_TRUE(schedule.run_until_next<Prepare>());
    schedule.on_order = [](const Order&) {};
    schedule.hosts[0]->disk.added_sync_time = 0s;
    schedule.expect_completed(schedule.resume());
  });
}

TEST(Coordinators, AResumeWhoseConnectionsAllBreakInItsElectionBeginsWithEveryHost) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(2);
    schedule.run();
    schedule.heal();
    Command& resumed = schedule.resume();
    ASSERT_TRUE(schedule.run_until_next<Prepare>());
    // As a rival's election has the hosts do.
    schedule.world.network.reset_connections(resumed.machine, 1);
    schedule.agents[0]->paused_until = schedule.world.scheduler.now + 400ms;
    ASSERT_TRUE(schedule.run_until_next<Commit>());
    EXPECT_EQ(schedule.ledger().members().size(), 3U);
  });
}

}  // namespace
}  // namespace simclock::schedules
