// The loss of shares, which alone go back to the checkpoint; and what may happen meanwhile.

#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

Command& run_with_workers_everywhere(Schedule& schedule) {
  schedule.guests.repeat = true;
  schedule.guests.intervals = 40;
  schedule.settings.placement = engine::Placement::kSpread;
  Command& run = schedule.run();
  schedule.run_until([&] { return schedule.ledger().saved_until > kStart; });
  schedule.run_up_to(700ms);
  return run;
}

HostId any_runner(Schedule& schedule) {
  HostId host = schedule.any_host();
  for (size_t left = schedule.hosts.size(); left > 0 && !schedule.has_workers(host); --left) {
    host = (host + 1) % schedule.hosts.size();
  }
  return host;
}

void lose_a_share(Schedule& schedule, uint64_t way) {
  const HostId host = any_runner(schedule);
  if (way % 3 == 0) {
    schedule.crash(host);
  } else if (way % 3 == 1) {
    schedule.pause(*schedule.agents[host], 1h);
  } else {
    schedule.guests.faults[schedule.hosts[host]].breakdown = engine::Broken{.reason = "it was killed"};
  }
}

TEST(Replays, RepeatOnlyWhatWasLost) {
  for_each_seed(30, [](uint64_t seed) {
    Schedule schedule(3);
    schedule.settings.host_timeout = RunSettings{}.host_timeout;
    schedule.guests.chance_that_a_replay_differs = schedule.guests.chance_that_traffic_was_not_kept = 0;
    Command& run = run_with_workers_everywhere(schedule);
    lose_a_share(schedule, seed);
    schedule.expect_saved_to_the_end(run);
    ASSERT_EQ(run.summary.recoveries.size(), 1U);
    EXPECT_LT(run.summary.recoveries[0].guests_repeated, schedule.guests.count) << run.summary.recoveries[0].cause;
    EXPECT_GT(schedule.count<engine::Replayed>(), 0U);
  });
}

TEST(Replays, RepeatOnlyWhatSeveralHostsHadThatAreLostTogether) {
  for_each_seed(12, [](uint64_t seed) {
    Schedule schedule(6, 6);
    schedule.guests.count = 12;
    schedule.guests.routers_in_a_ring = seed % 3 == 0 ? 12 : 0;
    schedule.settings.host_timeout = RunSettings{}.host_timeout;
    schedule.guests.chance_that_a_replay_differs = schedule.guests.chance_that_traffic_was_not_kept = 0;
    engine::Plan plan;
    schedule.on_order = [&](const Order& order) {
      if (const auto* start = std::get_if<Start>(&order.body); start != nullptr && !start->replay) {
        plan = start->plan;
      }
    };
    Command& run = run_with_workers_everywhere(schedule);
    // Neighbours in the list keep no copies for each other.
    const HostId first = schedule.any_host();
    uint64_t their_guests = 0;
    for (const engine::WorkerSummary& worker : plan.workers) {
      their_guests += worker.host == first || worker.host == (first + 1) % 6 ? worker.guests.size() : 0;
    }
    for (const HostId host : {first, (first + 1) % 6}) {
      seed % 2 == 0 ? schedule.kill_agent(host) : schedule.pause(*schedule.agents[host], 1h);
    }
    schedule.expect_saved_to_the_end(run);
    ASSERT_EQ(run.summary.recoveries.size(), 1U);
    EXPECT_LT(their_guests, schedule.guests.count);
    EXPECT_EQ(run.summary.recoveries[0].guests_repeated, their_guests) << run.summary.recoveries[0].cause;
  });
}

// A slow disk can then make a second host seem silent, and all go back.
TEST(Replays, MostlyDoSoWithAShortTimeoutToo) {
  Tally replayed;
  for_each_seed(30, [&](uint64_t seed) {
    Schedule schedule(3);
    schedule.guests.chance_that_a_replay_differs = schedule.guests.chance_that_traffic_was_not_kept = 0;
    Command& run = run_with_workers_everywhere(schedule);
    lose_a_share(schedule, seed);
    schedule.expect_saved_to_the_end(run);
    ASSERT_EQ(run.summary.recoveries.size(), 1U);
    replayed +=
        run.summary.recoveries[0].guests_repeated < schedule.guests.count && schedule.count<engine::Replayed>() > 0 ? 1
                                                                                                                    : 0;
  });
  replayed.expect_at_least(26);
}

TEST(Replays, ShowNothingMoreUntilTheyHaveRepeatedAll) {
  for_each_seed(15, [](uint64_t seed) {
    Schedule schedule(3);
    schedule.guests.chance_that_a_replay_differs = 1;
    Command& run = run_with_workers_everywhere(schedule);
    std::map<Epoch, Instant> shown_in_replays;
    schedule.on_order = [&](const Order& order) {
      if (const auto* start = std::get_if<Start>(&order.body); start != nullptr && start->replay && !start->hold_at) {
        shown_in_replays.emplace(order.epoch, schedule.ledger().shown_until);
      } else if (const Epoch epoch = schedule.ledger().version.epoch; shown_in_replays.contains(epoch)) {
        EXPECT_EQ(schedule.ledger().shown_until, shown_in_replays.at(epoch));
      }
    };
    lose_a_share(schedule, seed);
    schedule.expect_saved_to_the_end(run);
    ASSERT_EQ(run.summary.recoveries.size(), 1U);
    EXPECT_EQ(run.summary.recoveries[0].guests_repeated, schedule.guests.count);
  });
}

TEST(Replays, SayWhyTheyFailedEvenInARehearsal) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(3);
    schedule.settings.host_timeout = RunSettings{}.host_timeout;
    schedule.guests.chance_that_traffic_was_not_kept = 1;
    Command& run = run_with_workers_everywhere(schedule);
    lose_a_share(schedule, seed);
    schedule.expect_saved_to_the_end(run);
    ASSERT_EQ(run.summary.recoveries.size(), 1U);
    EXPECT_THAT(run.summary.recoveries[0].cause, ::testing::HasSubstr("could not send again"));
  });
}

// The fake workers object to a number that is used twice.
TEST(Replays, NumberCheckpointsOnFromOneThatWasOrderedDuringTheirRehearsal) {
  Tally rehearsed;
  for_each_seed(15, [&](uint64_t) {
    Schedule schedule(3);
    Command& run = run_with_workers_everywhere(schedule);
    const HostId victim = any_runner(schedule);
    schedule.run_until_next<Hold>();
    schedule.agents[victim]->paused_until = schedule.world.scheduler.now + 400ms;
    schedule.run_until_next<EndHold>();
    rehearsed += schedule.count<Rehearse>() > 0 ? 1 : 0;
    schedule.kill_agent(victim);
    schedule.expect_saved_to_the_end(run);
  });
  rehearsed.expect_at_least(5);
}

// Its keeper would get no more of it, and take its copy for a damaged one.
TEST(Replays, PutNoGrowingLogIntoARepairThoughTheirRestoreIsSlow) {
  Tally late_repairs;
  for_each_seed(12, [&](uint64_t) {
    Schedule schedule(5);
    schedule.guests.time_for_interval = 200ms;
    schedule.settings.checkpoint_every = 2s;
    Command& run = run_with_workers_everywhere(schedule);
    schedule.run_until([&] { return schedule.ledger().checkpoint.at > kStart; });
    std::optional<Epoch> restoring;
    schedule.on_order = [&](const Order& order) {
      const auto* obtain = std::get_if<Obtain>(&order.body);
      if (obtain != nullptr && obtain->purpose == Obtain::Purpose::kRestore && obtain->id == 1) {
        restoring = order.epoch;
      } else if (obtain != nullptr && obtain->purpose == Obtain::Purpose::kKeep && !schedule.ledger().outcome) {
        late_repairs += schedule.ledger().has_no_logs_yet() ? 0 : 1;
        for (const Wanted& wanted : obtain->files) {
          EXPECT_FALSE(wanted.file.name.starts_with("records/" + order.epoch.name())) << wanted.file.name;
        }
      }
    };
    // As if large packs took that long to check.
    schedule.delay_of = [&](const Notice& notice) -> Duration {
      const auto* answer = std::get_if<Obtained>(&notice.body);
      return answer != nullptr && answer->id == 1 && notice.epoch == restoring ? 900ms : 0ms;
    };
    schedule.run_for(600ms);  // So that the rehearsal has records to write.
    schedule.pause(*schedule.agents[any_runner(schedule)], 1h);
    schedule.expect_saved_to_the_end(run);
    EXPECT_FALSE(run.has_said("gone or damaged"));
  });
  late_repairs.expect_at_least(1);
}

TEST(Replays, AreCalledOffThoughTheStandInsHostHasGoneSilent) {
  Tally rehearsed;
  for_each_seed(12, [&](uint64_t) {
    Schedule schedule(4);
    schedule.guests.chance_that_a_replay_differs = schedule.guests.chance_that_traffic_was_not_kept = 0;
    Command& run = run_with_workers_everywhere(schedule);
    const auto before = schedule.guests.engines;
    const auto stands_in = [&](const Process* agent) {
      return schedule.guests.engines[agent] > (before.contains(agent) ? before.at(agent) : 0);
    };
    schedule.pause(*schedule.agents[any_runner(schedule)], 600ms);
    schedule.run_for(500ms);
    if (const auto home = std::ranges::find_if(schedule.agents, stands_in); home != schedule.agents.end()) {
      rehearsed += 1;
      schedule.pause(**home, 1h);
    }
    schedule.expect_saved_to_the_end(run);
  });
  rehearsed.expect_at_least(4);
}

TEST(Replays, AreNotFollowedAtOnceByAMoveWhenTheHostReturns) {
  Tally unmoved;
  for_each_seed(18, [&](uint64_t) {
    Schedule schedule(4, 4);
    schedule.guests.chance_that_a_replay_differs = schedule.guests.chance_that_traffic_was_not_kept = 0;
    schedule.guests.time_for_interval = 400ms;
    Command& run = run_with_workers_everywhere(schedule);
    const HostId host = any_runner(schedule);
    schedule.kill_agent(host);
    schedule.run_until_next<engine::Replayed>();
    const uint64_t restores = schedule.guests.restores;
    schedule.start_agent(host);
    schedule.run_for(2500ms);  // In about half of the seeds, the balancer finds a move worthwhile by then.
    unmoved += schedule.ledger().members().contains(host) && schedule.guests.restores == restores ? 1 : 0;
    schedule.expect_saved_to_the_end(run);
  });
  unmoved.expect_at_least(3);
}

TEST(Replays, SurviveAnyFaultMeanwhile) {
  Tally replayed;
  for_each_seed(40, [&](uint64_t seed) {
    Schedule schedule(5, 6);
    Command& run = run_with_workers_everywhere(schedule);
    lose_a_share(schedule, seed);
    seed % 4 == 0   ? schedule.run_until_next<Prepare>()
    : seed % 4 == 1 ? schedule.run_until_next<engine::Replayed>()
                    : schedule.run_until_next<Start>();
    schedule.run_up_to(100ms);
    schedule.inflict(schedule.any_fault_before(kFirstLossOfData), schedule.any_host());
    schedule.run_up_to(5s);
    replayed += schedule.count<engine::Replayed>();
    schedule.heal();
    schedule.expect_completed(schedule.resume(seed % 5 == 0 ? nullptr : &run.machine));
  });
  replayed.expect_at_least(12);
}

}  // namespace
}  // namespace simclock::schedules
