// `hosts add` either makes a host a member as it was asked to, or changes nothing.

#include <fmt/format.h>

#include "cluster/detached/host_change.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

void make_long(Schedule& schedule) {
  schedule.guests.intervals = 400;
  schedule.guests.time_for_interval = 500ms;
}

HostId start_new_host(Schedule& schedule) {
  const HostId host = schedule.add_host();
  schedule.run_for(500ms);
  return host;
}

TEST(Additions, ThatAreRefusedDoNotCountInTheMajority) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    make_long(schedule);
    detach(schedule);
    await_saving(schedule, 3);
    for (const HostId added : {start_new_host(schedule), start_new_host(schedule)}) {
      schedule.cut(*schedule.hosts[added], *schedule.hosts[0]);
      schedule.cut(*schedule.hosts[added], *schedule.hosts[1]);
      EXPECT_THAT(schedule.finish(add(schedule, added)).reason, testing::HasSubstr("does not reach"));
      schedule.crash(added);
    }
    schedule.crash(2);
    await_saving(schedule, 2);
    EXPECT_EQ(schedule.finish(stop(schedule)).reason, "");
  });
}

TEST(Additions, AreNotRefusedBecauseAnotherHostIsSilent) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(3, 3);
    make_long(schedule);
    schedule.settings.host_timeout = 10s;
    Command& run = schedule.run();
    await_saving(schedule, 3);
    const HostId added = start_new_host(schedule);
    schedule.cluster_file = cluster_file_of({2, 1, 0});  // The command asks the first, which must answer.
    std::optional<HostId> probed;
    schedule.on_order = [&](const Order& order) {
      if (const auto* probe = std::get_if<Probe>(&order.body); probe != nullptr && !probed) {
        probed = *probe->hosts.begin();
        for (Machine* other : {schedule.hosts[added], &run.machine}) {
          schedule.cut(*schedule.hosts[*probed], *other, seed % 2 == 0 ? 8s : 20s);
        }
      }
    };
    EXPECT_EQ(schedule.finish(add(schedule, added)).reason, "");
    EXPECT_TRUE(probed);
    schedule.on_order = [](const Order&) {};
  });
}

TEST(Additions, PutADrainedHostIntoTheRackThatTheyName) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    make_long(schedule);
    schedule.cluster_file = "key_file: key\nhosts:\n";
    for (HostId host = 0; const char rack : {'a', 'b', 'c'}) {
      schedule.cluster_file += fmt::format("  - {{address: 'host{}:7400', rack: {}}}\n", host++, rack);
    }
    schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 1)).reason, "");
    HostId machine = 1;
    if (seed % 2 == 0) {
      machine = schedule.add_host();
      schedule.crash(1);
      schedule.roll_back(machine, schedule.hosts[1]->disk.back_up());
      schedule.start_agent(machine);
      schedule.run_for(500ms);
    }
    Command& adding = schedule.start_command(nullptr, [=](const Invocation& invocation) {
      const HostRequest request{HostRequest::Kind::kAdd, fmt::format("host{}:7400", machine), "a"};
      return Summary{.status = change_hosts(invocation.results, invocation.cluster_file, kRun, request)};
    });
    EXPECT_EQ(schedule.finish(adding).status, "host1") << adding.summary.reason;
    EXPECT_EQ(schedule.ledger().charter.hosts[1].rack(), "a");
  });
}

TEST(Additions, FindAHostThatHasMovedAndSoDoesResume) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(4, 4);
    make_long(schedule);
    Command& run = schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 3)).reason, "");
    const HostId machine = seed % 2 == 0 ? start_new_host(schedule) : 3;
    schedule.crash(1);
    await_saving(schedule, 2);
    schedule.roll_back(machine, schedule.hosts[1]->disk.back_up());
    schedule.wipe(1);
    schedule.start_agent(machine);
    schedule.run_for(500ms);
    ASSERT_EQ(schedule.finish(add(schedule, machine)).reason, "");
    schedule.crash(run);
    resume_by_folder(schedule, run.machine);
    ASSERT_TRUE(schedule.run_until_next<Prepare>() && schedule.run_until_next<Prune>());
    EXPECT_EQ(schedule.ledger().members(), (Hosts{0, 1, 2}));
  });
}

TEST(Additions, WaitUntilTheOldAddressOfAHostThatHasMovedIsGivenUp) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(3, 3);
    make_long(schedule);
    schedule.settings.host_timeout = 8s;
    schedule.run();
    await_saving(schedule, 3);
    const HostId machine = schedule.add_host();
    const bool is_a_copy = seed % 2 == 0;
    schedule.pause(*schedule.agents[1], is_a_copy ? 0s : 1h);
    schedule.roll_back(machine, schedule.hosts[1]->disk.back_up());
    schedule.start_agent(machine);
    schedule.run_for(500ms);
    EXPECT_THAT(schedule.finish(add(schedule, machine)).reason,
                testing::MatchesRegex(is_a_copy ? ".*cannot be added: its agent is host1 of this run.*" : ""));
  });
}

TEST(Additions, AreNotAnsweredFromTheCheckOfAnEarlierOne) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(4, 4);
    make_long(schedule);
    schedule.run();
    for (const HostId host : {1, 3}) {
      schedule.world.cut_power(*schedule.hosts[host]);
      schedule.hosts[host]->name = "host7";
      // Joining then takes longer than the command waits between its questions.
      schedule.hosts[host]->disk.added_sync_time = 60ms;
      await_saving(schedule, host == 1 ? 3 : 2);
      schedule.start_agent(host);
      schedule.run_for(1s);
      ASSERT_EQ(schedule.finish(add(schedule, 7)).reason, "");
      if (host == 1) {
        ASSERT_EQ(schedule.finish(drain(schedule, 7)).reason, "");
        schedule.world.cut_power(*schedule.hosts[1]);
        schedule.hosts[1]->name = "gone";
      }
    }
    EXPECT_TRUE(schedule.ledger().charter.hosts[1].is_barred());
  });
}

TEST(Additions, ThatAChangedClusterFileLacksAreNotEvenCalled) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(4, 4);
    make_long(schedule);
    schedule.guests.count = 1;
    Command& run = schedule.run();
    const HostId added = start_new_host(schedule);
    ASSERT_EQ(schedule.finish(add(schedule, added)).reason, "");
    schedule.heal();
    schedule.cluster_file = cluster_file_of({0, 1, 2, 3, start_new_host(schedule)});
    schedule.cut(run.machine, *schedule.hosts[added]);
    const WallTime began = schedule.world.scheduler.now;
    schedule.resume(&run.machine);
    ASSERT_TRUE(schedule.run_until_next<Prepare>());
    EXPECT_LT(schedule.world.scheduler.now - began, 5s) << "it waited for that host";
  });
}

TEST(Additions, ThatANamedClusterFileLacksAreLeftOutByName) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(4, 4);
    make_long(schedule);
    Command& run = schedule.run();
    const HostId added = start_new_host(schedule);
    ASSERT_EQ(schedule.finish(add(schedule, added)).reason, "");
    schedule.heal();
    // The run's own file, or that and a new host which is down.
    schedule.cluster_file = seed % 2 == 0 ? cluster_file_of({0, 1, 2, 3}) : cluster_file_of({0, 1, 2, 3, 9});
    const Command& resumed = schedule.resume(seed % 4 < 2 ? &run.machine : nullptr);
    ASSERT_TRUE(schedule.run_until_next<Prepare>() && schedule.run_until_next<Prune>());
    EXPECT_EQ(schedule.ledger().members(), (Hosts{0, 1, 2, 3}));
    EXPECT_TRUE(resumed.has_said("the cluster file lacks host4:7400"));
  });
}

}  // namespace
}  // namespace simclock::schedules
