// What a results folder remembers of hosts that no cluster file lists.

#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

TEST(Hints, OfAddedHostsOutlastAPowerCutOfTheDesk) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(2, 2);
    schedule.guests.intervals = 60;
    schedule.guests.time_for_interval = 600ms;
    Machine& desk = seed % 2 == 0 ? detach(schedule).machine : schedule.run().machine;
    await_saving(schedule, 2);
    for (const HostId old : {0, 1}) {
      const HostId added = schedule.add_host();
      schedule.run_for(500ms);
      ASSERT_EQ(schedule.finish(add(schedule, added, &desk)).reason, "");
      ASSERT_EQ(schedule.finish(drain(schedule, old, &desk)).reason, "");
      schedule.wipe(old);
    }
    const Instant saved = schedule.ledger().announceable_until;
    schedule.world.cut_power(desk);
    schedule.heal();
    const Summary& collected = schedule.finish(schedule.start_command(&desk, [](Invocation invocation) {
      invocation.cluster_file.clear();
      return collect_run(invocation, "");
    }));
    EXPECT_GE(collected.saved_until_ns, to_ns(saved)) << collected.reason;
  });
}

TEST(Hints, OfAddedHostsOutlastATakeoverThatAttachWatches) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.intervals = 200;
    schedule.guests.time_for_interval = 600ms;
    Machine& desk = detach(schedule).machine;
    attach(schedule, &desk);
    const HostId added = schedule.add_host();
    schedule.run_for(500ms);
    ASSERT_EQ(schedule.finish(add(schedule, added, &desk)).reason, "");
    const auto knows_it = [&] {
      return desk.disk.find(std::string(kResults) + "/hosts.json")->bytes.find("host3:7400") != std::string::npos;
    };
    ASSERT_TRUE(schedule.run_until(knows_it));
    // The next deputy reports for a while before it is elected.
    schedule.delay_of = [](const Notice& notice) {
      return std::holds_alternative<Promised>(notice.body) ? 600ms : 0ms;
    };
    schedule.kill_agent(2);
    EXPECT_FALSE(schedule.run_until(std::not_fn(knows_it), 10s));
    EXPECT_EQ(schedule.ledger().members().size(), 3U);
  });
}

TEST(Hints, AreInTheFolderOnceAnAdditionIsReportedThoughAttachIsBehind) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.guests.intervals = 200;
    schedule.guests.time_for_interval = 600ms;
    Machine& desk = detach(schedule).machine;
    Command& attached = attach(schedule, &desk);
    const HostId added = schedule.add_host();
    schedule.run_for(1s);
    attached.process->paused_until = schedule.world.scheduler.now + 5s;
    ASSERT_EQ(schedule.finish(add(schedule, added, &desk)).reason, "");
    EXPECT_THAT(desk.disk.find(std::string(kResults) + "/hosts.json")->bytes, testing::HasSubstr("host2:7400"));
  });
}

TEST(Hints, CollectFollowsCopiesToHostsThatWereAddedSinceItsSurvey) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.guests.count = 1;
    schedule.guests.intervals = 400;
    schedule.guests.time_for_interval = 300ms;
    schedule.run();
    await_saving(schedule, 2);
    const auto add_one = [&] {
      const HostId added = schedule.add_host();
      schedule.run_for(500ms);
      ASSERT_EQ(schedule.finish(add(schedule, added)).reason, "");
    };
    add_one();
    const Instant saved = schedule.ledger().announceable_until;
    Command& collecting = schedule.collect();
    // It writes nothing but its lock before it has surveyed the hosts.
    Disk& disk = collecting.machine.disk;
    while (!disk.find(std::string(kResults) + "/summary.json")) {
      schedule.world.scheduler.wait(&disk.writes, schedule.world.scheduler.now + 1ms);
    }
    collecting.process->paused_until = schedule.world.scheduler.now + 1h;
    add_one();
    for (const HostId old : {0, 1}) {
      ASSERT_EQ(schedule.finish(drain(schedule, old)).reason, "");
      schedule.wipe(old);
    }
    schedule.audit.follows_hosts = false;
    schedule.world.kill(*schedule.commands.front().process);
    schedule.remove(2, kLogsFolder);
    schedule.end_faults();
    const Summary& collected = schedule.finish(collecting);
    EXPECT_EQ(collected.status, "interrupted") << collected.reason;
    EXPECT_GE(collected.saved_until_ns, to_ns(saved));
  });
}

TEST(Hints, AreLeftInAFolderWhoseResumeFoundNoMajority) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.intervals = 400;
    schedule.guests.time_for_interval = 600ms;
    Machine& desk = detach(schedule).machine;
    schedule.cut(desk, *schedule.hosts[1]);
    schedule.cut(desk, *schedule.hosts[2]);
    ASSERT_THAT(schedule.finish(schedule.resume(&desk)).reason, testing::HasSubstr("no majority"));
    schedule.end_faults();
    const HostId added = schedule.add_host();
    schedule.run_for(500ms);
    ASSERT_EQ(schedule.finish(add(schedule, added, &desk)).reason, "");
    EXPECT_THAT(desk.disk.find(std::string(kResults) + "/hosts.json")->bytes, testing::HasSubstr("host3:7400"));
  });
}

TEST(Hints, CollectDoesNotKeepTheFailureOfAResumeThatTheRunHasOutlived) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.intervals = 1000;
    schedule.guests.time_for_interval = 500ms;
    const bool is_detached = seed % 2 == 0;
    Machine* desk = is_detached ? &detach(schedule).machine : (schedule.run(), nullptr);
    await_saving(schedule, 3);
    Command& in_vain = schedule.resume(desk);
    for (const HostId host : {1, 2}) {
      schedule.cut(in_vain.machine, *schedule.hosts[host]);
    }
    ASSERT_EQ(schedule.finish(in_vain).status, "failed");
    schedule.end_faults();
    const Summary& collected = schedule.finish(schedule.collect(&in_vain.machine));
    EXPECT_EQ(collected.reason, "the run had not ended when its records were collected");
    EXPECT_EQ(collected.detached, is_detached);
  });
}

}  // namespace
}  // namespace simclock::schedules
