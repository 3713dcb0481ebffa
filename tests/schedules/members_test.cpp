// Racks that fail, three copies, and hosts that come and go.

#include <fmt/format.h>

#include <thread>

#include "cluster/detached/host_change.h"
#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

// So that half way round the list is often the same rack.
void deal_into_racks(Schedule& schedule, size_t racks) {
  std::string& file = schedule.cluster_file;
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    const std::string address = fmt::format("host{}:7400", host);
    file.replace(file.find(address), address.size(),
                 fmt::format("{{address: '{}', rack: r{}}}", address, host % racks));
  }
}

void destroy(Schedule& schedule, HostId host) {
  schedule.crash(host);
  schedule.wipe(host);
}

bool is_on_every_member(Schedule& schedule, Command& run, size_t members) {
  std::optional<Instant> shown;
  schedule.run_until([&] {
    shown = schedule.ledger().members().size() == members ? shown.value_or(schedule.ledger().shown_until) : shown;
    return !run.is_alive() || (shown && at_ns(run.summary.saved_until_ns) > *shown);
  });
  return run.is_alive();
}

Command& change(Schedule& schedule, const Command& run, HostRequest::Kind kind, HostId host) {
  return schedule.start_command(nullptr, [=, id = run.summary.run](const Invocation& invocation) {
    std::this_thread::sleep_for(200ms);  // A new agent is yet to listen.
    change_hosts(invocation.results, invocation.cluster_file, id, {kind, fmt::format("host{}:7400", host)});
    return Summary{.status = "done"};
  });
}

Command& run_slowly(Schedule& schedule) {
  schedule.guests.time_for_interval = 300ms;
  Command& run = schedule.run();
  schedule.run_until([&] { return !run.summary.run.empty(); });
  schedule.run_up_to(1s);
  return run;
}

TEST(Racks, OneAfterAnotherMayBeDestroyed) {
  Tally seconds;
  for_each_seed(25, [&](uint64_t) {
    Schedule schedule(8, 8);
    deal_into_racks(schedule, 4);
    Command& run = run_slowly(schedule);
    const HostId first = schedule.random.below(4);
    destroy(schedule, first);
    destroy(schedule, first + 4);
    if (is_on_every_member(schedule, run, 6)) {
      const HostId second = (first + 1 + schedule.random.below(3)) % 4;
      destroy(schedule, second);
      destroy(schedule, second + 4);
      seconds += 1;
    }
    schedule.expect_saved_to_the_end(run);
    EXPECT_FALSE(run.has_said("from its start"));
  });
  seconds.expect_at_least(20);
}

TEST(Racks, OneThatIsCutOffIsFoundInOneEpoch) {
  Tally epochs;
  for_each_seed(20, [&](uint64_t) {
    Schedule schedule(9, 9);
    deal_into_racks(schedule, 3);
    // A replay that fails costs an epoch of its own.
    schedule.guests.chance_that_traffic_was_not_kept = schedule.guests.chance_that_a_replay_differs = 0;
    Command& run = run_slowly(schedule);
    const HostId rack = schedule.random.below(3);
    for (HostId inside = rack; inside < 9; inside += 3) {
      for (HostId outside = 0; outside < 9; ++outside) {
        if (outside % 3 != rack) {
          schedule.cut(*schedule.hosts[inside], *schedule.hosts[outside]);
        }
      }
    }
    schedule.expect_saved_to_the_end(run);
    EXPECT_LE(run.summary.recoveries.size(), 1U);
    EXPECT_LE(schedule.ledger().ancestors.size(), 2U);
    epochs += schedule.ledger().ancestors.size() - 1;
  });
  epochs.expect_at_least(10);
}

TEST(ThreeCopies, AnyTwoHostsMayBeDestroyed) {
  for_each_seed(20, [](uint64_t seed) {
    Schedule schedule(5);
    schedule.settings.copies = 3;
    Command& run = run_slowly(schedule);
    const HostId first = schedule.any_host();
    destroy(schedule, first);
    schedule.run_up_to(seed % 2 == 0 ? 1us : 1500ms);
    destroy(schedule, (first + 1 + schedule.random.below(4)) % schedule.hosts.size());
    schedule.expect_saved_to_the_end(run);
    EXPECT_EQ(run.summary.copies, 3U);
  });
}

TEST(Members, OneIsAddedAndAnotherDrainedWithNothingRepeated) {
  Tally moves;
  for_each_seed(40, [&](uint64_t) {
    Schedule schedule(2);
    schedule.settings.host_timeout = 5s;
    Command& run = run_slowly(schedule);
    const HostId old = schedule.any_host();
    Instant clock;
    schedule.on_notice = [&](const Notice& notice) {
      if (const auto* heartbeat = std::get_if<Heartbeat>(&notice.body)) {
        std::ranges::for_each(heartbeat->progress.workers,
                              [&](auto& worker) { clock = std::max(clock, worker.clock); });
      }
    };
    schedule.on_order = [&](const Order& order) {
      if (const auto* start = std::get_if<Start>(&order.body)) {
        EXPECT_GE(start->from.at, clock);
        moves += 1;
      }
    };
    for (const auto& [kind, host] :
         {std::pair(HostRequest::Kind::kAdd, schedule.add_host()), {HostRequest::Kind::kDrain, old}}) {
      const Summary& answer = schedule.finish(change(schedule, run, kind, host));
      ASSERT_EQ(answer.status, "done") << answer.reason;
    }
    destroy(schedule, old);
    schedule.expect_saved_to_the_end(run);
    EXPECT_TRUE(run.summary.recoveries.empty()) << run.summary.recoveries[0].cause;
  });
  moves.expect_at_least(20);
}

TEST(Members, AnyHostMayFailWhileOneComesOrGoes) {
  Tally done;
  for_each_seed(60, [&](uint64_t seed) {
    Schedule schedule(4);
    Command& run = run_slowly(schedule);
    const HostId host = seed % 2 == 0 ? schedule.add_host() : schedule.any_host();
    Command& changing =
        change(schedule, run, seed % 2 == 0 ? HostRequest::Kind::kAdd : HostRequest::Kind::kDrain, host);
    schedule.run_up_to(1100ms);
    schedule.inflict(schedule.any_fault_before(Fault::kCount),
                     schedule.random.chance(0.4) ? host : schedule.any_host());
    schedule.expect_saved_to_the_end(run);
    done += schedule.finish(changing).status == "done" ? 1 : 0;
  });
  done.expect_at_least(30);
}

TEST(Members, NoneBecomesAWitnessBecauseADeadWorkersHostIsTheLastToReport) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(5, 5);
    schedule.guests.count = 10;
    schedule.guests.repeat = true;
    schedule.guests.gate = records::start_of(2);
    schedule.settings.host_timeout = 20s;
    Command& run = schedule.run();
    schedule.run_for(1s);
    // Its worker dies after its promise, so the host is asked to go on with its workers, and then closes their links.
    bool has_died = false;
    schedule.delay_of = [&](const Notice& notice) {
      if (!std::holds_alternative<Promised>(notice.body) || &schedule.world.machine() != schedule.hosts[2] ||
          std::exchange(has_died, true)) {
        return 0s;
      }
      schedule.after(1s, [&] { schedule.inflict(Fault::kWorkerDies, 0); });
      return 2s;
    };
    bool is_delayed = false;
    schedule.on_notice = [&](const Notice& notice) {
      const auto* trouble = std::get_if<Trouble>(&notice.body);
      if (trouble != nullptr && &schedule.world.machine() == schedule.hosts[0]) {
        is_delayed |= trouble->kind == Trouble::Kind::kCannotReplay;
        schedule.cut(*schedule.hosts[0], run.machine, 50ms);
      }
    };
    schedule.kill_agent(1);
    schedule.run_for(5s);
    EXPECT_TRUE(is_delayed);
    EXPECT_EQ(schedule.ledger().members().size(), 4U);
    schedule.on_notice = [](const Notice&) {};
  });
}

}  // namespace
}  // namespace simclock::schedules
