// What a takeover must remember, and what commands and deposed coordinators must not do to a detached run.

#include "base/error.h"
#include "cluster/detached/onlooker.h"
#include "cluster/transport/wire.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

using testing::HasSubstr;

void detach_and_save(Schedule& schedule) {
  schedule.guests.intervals = 40;
  schedule.guests.time_for_interval = 600ms;
  detach(schedule);
  await_saving(schedule, schedule.hosts.size());
}

TEST(Takeovers, TheFirstIsByTheLastHostThoughItHearsLate) {
  for_each_seed(5, [](uint64_t) {
    Schedule schedule(5, 5);
    schedule.guests.gate = records::start_of(5);
    // It has promised well before host0 has, and is then cut off from the command for a moment.
    schedule.hosts[0]->disk.sync_time = 40ms;
    schedule.world.start(schedule.world.add_machine("saboteur"), [&] {
      while (Audit::vote_of(*schedule.hosts[4]).promised.number < 2) {
        schedule.run_for(2ms);
      }
      schedule.run_for(30ms);
      schedule.cut(schedule.commands.back().machine, *schedule.hosts[4], 300ms);
    });
    detach(schedule);
    schedule.run_for(3s);
    EXPECT_TRUE(schedule.hosts[4]->disk.find(Audit::run_folder() + "/coordinator"));
  });
}

TEST(Takeovers, KeepTheSettingsThatAHostHasMissed) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(5, 5);
    detach_and_save(schedule);
    schedule.finish(stop(schedule));
    schedule.kill_agent(0);
    schedule.cluster_file += "copies: 3\n";
    const auto adjust = [](RunSettings& settings) { settings.stuck_timeout = 7min; };
    ASSERT_TRUE(schedule.finish(resume_detached(schedule, {.run = kRun, .adjust = adjust})).detached);
    schedule.run_up_to(2s);
    schedule.cut_all_power();
    schedule.heal();
    Command& attached = attach(schedule);
    schedule.expect_saved_to_the_end(attached);
    EXPECT_EQ(attached.summary.copies, 3U);
    schedule.expect_no_repairs();
    EXPECT_EQ(schedule.ledger().charter.settings.stuck_timeout, 7min);
  });
}

TEST(Takeovers, WaitAsLongAsItTakesForTheHostsThatHaveAFile) {
  for_each_seed(5, [](uint64_t seed) {
    Schedule schedule(5, 5);
    detach_and_save(schedule);
    schedule.cut_all_power();
    const Hosts late = schedule.audit.holders_of(schedule.ledger().logs().back());
    for (HostId host = 0; host < 5; ++host) {
      late.contains(host) ? void() : schedule.start_agent(host);
    }
    schedule.run_for(20s);
    EXPECT_THAT(schedule.finish(attach(schedule)).reason, HasSubstr("goes on by itself"));
    const bool is_stopped = seed % 2 == 1;
    if (is_stopped) {
      EXPECT_EQ(schedule.finish(stop(schedule)).reason, "");
    }
    schedule.heal();
    EXPECT_EQ(schedule.finish(attach(schedule)).status, is_stopped ? "interrupted" : "completed");
  });
}

TEST(Takeovers, AreNotUndoneByTheVerdictOfTheCoordinatorThatWasDeposed) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(10);
    detach_and_save(schedule);
    schedule.run_for(10s);
    // The fourth death without progress fails a run.
    for (const HostId host : {0, 1, 0}) {
      schedule.inflict(Fault::kWorkerDies, host);
      schedule.run_for(5s);
    }
    for (const HostId other : {0, 1}) {
      schedule.cut(*schedule.hosts[2], *schedule.hosts[other], 10s);
    }
    schedule.inflict(Fault::kWorkerDies, 2);
    schedule.run_for(1s);
    const Disk::File summary = schedule.hosts[2]->disk.find(Audit::run_folder() + "/coordinator/summary.json");
    EXPECT_THAT(summary ? summary->bytes : "", HasSubstr("workers keep dying"));
    schedule.run_for(20s);
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Takeovers, EndOnceTooManyHaveKilledTheirAgents) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(3, 3);
    detach_and_save(schedule);
    schedule.on_order = [&](const Order&) {
      const HostId host = std::ranges::find(schedule.hosts, &schedule.world.machine()) - schedule.hosts.begin();
      schedule.after(0s, [&, host] { schedule.kill_agent(host); });
      schedule.after(100ms, [&, host] { schedule.start_agent(host); });
    };
    schedule.run_for(1min);
    const Summary& attached = schedule.finish(attach(schedule));
    EXPECT_EQ(attached.status, "failed");
    EXPECT_THAT(attached.reason, HasSubstr("as soon as they coordinate"));
    EXPECT_EQ(schedule.finish(schedule.collect()).reason, attached.reason);
    schedule.on_order = [](const Order&) {};
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

TEST(Takeovers, SoonFollowACoordinatorThatOnlyAMinorityHears) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(5, 5);
    detach_and_save(schedule);
    const uint32_t first = schedule.ledger().version.epoch.coordinator;
    for (const HostId other : {0, 1, 2}) {
      schedule.cut(*schedule.hosts[4], *schedule.hosts[other]);
    }
    schedule.run_for(7 * schedule.settings.host_timeout);
    EXPECT_NE(schedule.ledger().version.epoch.coordinator, first);
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Takeovers, NeedNoHostMoreAfterACoordinatorHasLostItsMajority) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.count = 1;
    schedule.guests.intervals = 40;
    schedule.guests.time_for_interval = 600ms;
    Command& run = schedule.run();
    // Later, another host may have workers too, to rehearse the loss of these.
    HostId runner = 0;
    schedule.run_until([&] {
      runner = schedule.has_workers(0) ? 0 : schedule.has_workers(1) ? 1 : 2;
      return schedule.has_workers(runner);
    });
    await_saving(schedule, 3);
    for (HostId host = 0; host < 3; ++host) {
      host == runner ? void() : schedule.cut(run.machine, *schedule.hosts[host]);
    }
    schedule.finish(run);
    EXPECT_EQ(schedule.ledger().electorates.back().size(), 3U);
  });
}

TEST(Takeovers, OfACoordinatorWithoutRoomMayRepeatTheRunFromItsStart) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = true;
    schedule.guests.gate = records::start_of(20);
    detach_and_save(schedule);
    schedule.leave_free(2, Disk::kAmpleBytes / 2);
    schedule.run_until([&] { return schedule.ledger().committed.checkpoint.at == schedule.guests.gate; });
    for (const auto& [name, file] : schedule.hosts[2]->disk.files_under(Audit::run_folder())) {
      EXPECT_FALSE(name.ends_with(".tape") || name.ends_with("stdout") ? file->bytes.size() : 0) << name;
    }
    for (HostId host = 0; host < 3; ++host) {
      schedule.remove(host, schedule.audit.proposal().manifest.pieces.front().name);
    }
    schedule.run_for(10s);
    schedule.guests.gate = kNever;
    Command& attached = attach(schedule);
    schedule.expect_saved_to_the_end(attached);
    EXPECT_GT(std::ranges::count(attached.summary.recoveries, 0, &Summary::Recovery::resumed_from_ns), 0);
  });
}

TEST(Commands, ThatAreRefusedOrFindNoMajorityLeaveADetachedRunAlone) {
  for_each_seed(9, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(35);
    detach_and_save(schedule);
    const auto refuse = [](RunSettings&) { throw InputError("a bad flag"); };
    Command& command = seed % 3 == 0   ? resume_detached(schedule, {.run = kRun, .adjust = refuse})
                       : seed % 3 == 1 ? schedule.resume()
                                       : stop(schedule);
    for (HostId host = 0, reached = seed / 3 % 3; seed % 3 > 0 && host < 3; ++host) {
      host == reached ? void() : schedule.cut(command.machine, *schedule.hosts[host]);
    }
    EXPECT_THAT(schedule.finish(command).reason, HasSubstr(seed % 3 == 0 ? "a bad flag" : "no majority"));
    EXPECT_FALSE(command.summary.detached);
    schedule.guests.gate = kNever;
    Command& attached = attach(schedule);
    schedule.expect_saved_to_the_end(attached);
    EXPECT_TRUE(attached.summary.recoveries.empty()) << attached.summary.recoveries[0].cause;
  });
}

TEST(Commands, ResumeTakesARunBackAtAnyInstantAndStopThenRefuses) {
  for_each_seed(20, [](uint64_t) {
    Schedule schedule(3);
    schedule.guests.gate = records::start_of(15);
    detach(schedule);
    schedule.run_up_to(600ms);
    Command& resumed = schedule.resume();
    schedule.run_until([&] { return !resumed.is_alive() || resumed.summary.saved_until_ns > 0; });
    EXPECT_THAT(schedule.finish(stop(schedule)).reason, HasSubstr("no longer detached"));
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(resumed);
  });
}

TEST(Commands, AStopThatIsSuspendedNeitherAwaitsNorEndsTheNextTerm) {
  for_each_seed(6, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(35);
    detach_and_save(schedule);
    Command& stopping = stop(schedule);
    schedule.run_for(80ms);
    stopping.process->paused_until = schedule.world.scheduler.now + 30s;
    schedule.run_for(10s);
    ASSERT_TRUE(schedule.finish(resume_detached(schedule)).detached);
    const bool has_stopped_it = schedule.finish(stopping).status == "done";
    schedule.guests.gate = kNever;
    EXPECT_EQ(schedule.finish(attach(schedule)).status, has_stopped_it ? "interrupted" : "completed");
  });
}

TEST(Commands, AStopThatIsOutbidAfterItsPromisesIsNotCommitted) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    detach_and_save(schedule);
    schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
      Onlooker onlooker(invocation.cluster_file, {}, kRun);
      int decisions = 0;
      const auto outbid_at_second = [&](const Ledger& ledger) {
        for (HostId host = 0, rivals = ++decisions == 2 ? 3 : 0; host < rivals; ++host) {
          hear<Vote>(*onlooker.hosts().call(host, Ballot{{100, 1}}, {}), {5s});
        }
        return std::optional(ledger.custody.ended_with({}));
      };
      EXPECT_EQ(onlooker.commit({7, outbid_at_second}), CustodyChange::Result::kNoQuorum);
      return Summary{};
    }));
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Commands, AResumeIsNotOutbidByACaretakersOldCanvass) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    detach_and_save(schedule);
    bool has_resumed = false;
    schedule.start_command(nullptr, [&](const Invocation& invocation) {
      const Onlooker onlooker(invocation.cluster_file, {}, kRun);
      while (!has_resumed) {
        std::this_thread::sleep_for(10ms);
      }
      for (HostId host = 0; host < 3; ++host) {
        hear<Vote>(*onlooker.hosts().call(host, Ballot{.epoch = {100, 1}, .gives_way = true}, {}), {5s});
      }
      return Summary{};
    });
    Command& resumed = schedule.resume();
    has_resumed = schedule.run_until([&] { return !schedule.ledger().custody.is_with_hosts(); });
    schedule.expect_saved_to_the_end(resumed);
  });
}

TEST(Commands, StopEndsADeputyThatSetOutInAnEarlierTerm) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(5);
    detach(schedule);
    const Disk& disk = schedule.hosts[2]->disk;
    for (const WallTime limit = WallClock::now() + 5s; !disk.find(Audit::run_folder() + "/tries");) {
      ASSERT_LT(WallClock::now(), limit);
      schedule.run_for(50us);
    }
    schedule.agents[2]->paused_until = schedule.world.scheduler.now + 25s;
    ASSERT_TRUE(schedule.finish(resume_detached(schedule)).detached);
    schedule.run_for(25s);
    EXPECT_EQ(schedule.finish(stop(schedule)).status, "done");
  });
}

TEST(Commands, AnyMixWithFaultsEndsAndLosesNothing) {
  for_each_seed(20, [](uint64_t) {
    Schedule schedule(3, 5);
    schedule.guests.intervals = 30;
    schedule.guests.time_for_interval = 400ms;
    detach(schedule);
    const std::vector<std::function<void()>> deeds{
        [&] { schedule.inflict(schedule.any_fault_before(kFirstLossOfData), schedule.any_host()); },
        [&] { schedule.terminate(schedule.any_host()); },
        [&] { schedule.start_agent(schedule.any_host()); },
        [&] { drain(schedule, schedule.any_host()); },
        [&] { add(schedule, schedule.any_host()); },
        [&] { stop(schedule); },
        [&] { attach(schedule); },
        [&] { schedule.resume(); },
        [&] { resume_detached(schedule); },
        [&] { schedule.crash(schedule.commands.back()); }};
    for (uint64_t left = 3 + schedule.random.below(10); left > 0; --left) {
      schedule.run_up_to(schedule.random.chance(0.5) ? 100ms : 2s);
      deeds[schedule.random.below(deeds.size())]();
    }
    schedule.world.heal();
    std::ranges::for_each(schedule.commands, [&](Command& command) { schedule.finish(command); });
    schedule.cut_all_power();
    schedule.heal();
    const Instant saved = schedule.audit.saved_until();
    const Summary& attached = schedule.finish(attach(schedule));
    EXPECT_GE(attached.saved_until_ns, to_ns(saved)) << attached.reason;
    EXPECT_THAT(attached.status, testing::AnyOf("completed", "interrupted")) << attached.reason;
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

// Returns the two voters that are left.
Hosts detach_and_lose(Schedule& schedule, HostId lost) {
  schedule.guests.intervals = 200;
  schedule.guests.time_for_interval = 400ms;
  detach(schedule);
  await_saving(schedule, 3);
  schedule.crash(lost);
  await_saving(schedule, 2);
  return schedule.ledger().members();
}

void complete(Schedule& schedule, Command& command) {
  schedule.guests.time_for_interval = 4ms;
  schedule.expect_saved_to_the_end(command);
}

TEST(TwoVoters, EitherGoesOnWithTheHostThatHadBeenGivenUp) {
  for_each_seed(18, [](uint64_t seed) {
    Schedule schedule(3, 3);
    const HostId first = seed % 3;
    const Hosts voters = detach_and_lose(schedule, first);
    const HostId second = seed % 2 == 0 ? *voters.begin() : *voters.rbegin();
    const bool is_stopped_before = seed / 6 == 1;
    if (is_stopped_before) {
      ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    }
    schedule.crash(second);
    schedule.run_up_to(seed < 6 ? 3s : 0s);
    schedule.start_agent(first);
    if (seed >= 6) {
      schedule.run_for(400ms);
      ASSERT_TRUE(is_stopped_before || schedule.finish(stop(schedule)).reason.empty());
    }
    complete(schedule, seed < 6 ? attach(schedule) : schedule.resume());
  });
}

TEST(TwoVoters, OnlyTheSideWithTheThirdHostGoesOn) {
  for_each_seed(12, [](uint64_t seed) {
    Schedule schedule(3, 3);
    const HostId third = seed % 3;
    const Hosts voters = detach_and_lose(schedule, third);
    const HostId apart = seed % 2 == 0 ? *voters.begin() : *voters.rbegin();
    schedule.on_order = [](const Order& order) {
      const auto* commit = std::get_if<Commit>(&order.body);
      EXPECT_TRUE(commit == nullptr || commit->ledger.members().size() != 1) << "a host goes on alone";
    };
    for (const HostId other : {(apart + 1) % 3, (apart + 2) % 3}) {
      schedule.cut(*schedule.hosts[apart], *schedule.hosts[other]);
    }
    schedule.run_up_to(5s);
    schedule.start_agent(third);
    ASSERT_TRUE(schedule.run_until([&] { return schedule.ledger().members().contains(third); }, 1min));
    await_saving(schedule, 2);
    schedule.heal();
    complete(schedule, attach(schedule));
  });
}

TEST(TwoVoters, TheLowerBreaksTheTieOnceTheThirdIsDrained) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(3, 3);
    const Hosts voters = detach_and_lose(schedule, seed % 3);
    ASSERT_EQ(schedule.finish(drain(schedule, seed % 3)).reason, "");
    schedule.crash(*voters.rbegin());
    schedule.guests.time_for_interval = 4ms;
    schedule.expect_completed(attach(schedule));
  });
}

}  // namespace
}  // namespace simclock::schedules
