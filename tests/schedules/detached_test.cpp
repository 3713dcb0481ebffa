// Runs that are left to their hosts.

#include "cluster/detached/detaching.h"
#include "cluster/detached/host_change.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

TEST(Detached, AHandoverIsNoRecovery) {
  for_each_seed(20, [](uint64_t) {
    Schedule schedule(1, 5);
    detach(schedule);
    Command& attached = attach(schedule);
    schedule.expect_completed(attached);
    EXPECT_TRUE(attached.summary.recoveries.empty()) << attached.summary.recoveries[0].cause;
  });
}

TEST(Detached, TheHostThatCoordinatesMayBeSwitchedOffOnceItIsDrained) {
  for_each_seed(12, [](uint64_t) {
    Schedule schedule(4);
    schedule.settings.host_timeout = RunSettings{}.host_timeout;
    schedule.guests.time_for_interval = 1s;
    detach(schedule);
    const HostId last = schedule.hosts.size() - 1;
    Command& drain = schedule.start_command(nullptr, [&](const Invocation& invocation) {
      change_hosts(invocation.results, invocation.cluster_file, kRun, {HostRequest::Kind::kDrain, host_name(last)});
      return Summary{.status = "done"};
    });
    ASSERT_EQ(schedule.finish(drain).status, "done") << drain.summary.reason;
    schedule.crash(last);
    Command& attached = attach(schedule);
    schedule.expect_saved_to_the_end(attached);
    EXPECT_TRUE(attached.summary.recoveries.empty()) << attached.summary.recoveries[0].cause;
  });
}

TEST(Detached, SurvivesAnyFaultOfTheHostThatCoordinates) {
  Tally takeovers;
  for_each_seed(100, [&](uint64_t) {
    Schedule schedule(3);
    detach(schedule);
    schedule.run_up_to(1200ms);
    schedule.inflict(schedule.any_fault_before(Fault::kCount), schedule.hosts.size() - 1);
    expect_an_end_with_nobody_there(schedule);
    Command& attached = attach(schedule);
    schedule.expect_saved_to_the_end(attached);
    takeovers += std::ranges::count(attached.summary.recoveries, "the run was resumed", &Summary::Recovery::cause);
  });
  takeovers.expect_at_least(20);
}

TEST(Detached, SurvivesAFaultDuringATakeover) {
  for_each_seed(60, [](uint64_t) {
    Schedule schedule(5, 6);
    detach(schedule);
    schedule.run_up_to(800ms);
    schedule.crash(schedule.hosts.size() - 1);
    const uint64_t elections = schedule.count<Prepare>();
    schedule.run_until([&] { return schedule.count<Prepare>() > elections || schedule.ledger().outcome; });
    schedule.run_up_to(50ms);
    schedule.inflict(schedule.any_fault_before(kFirstLossOfData), schedule.hosts.size() - 2);
    schedule.run_up_to(5s);
    schedule.heal();
    expect_an_end_with_nobody_there(schedule);
    schedule.expect_completed(attach(schedule));
  });
}

TEST(Detached, AStoppedRunStaysSoWhoeverMissedIt) {
  Tally stopped_on_the_way;
  Tally stopped_at_a_gate;
  for_each_seed(60, [&](uint64_t seed) {
    Schedule schedule(3);
    // At their usual speed, most runs end before they can be stopped.
    schedule.guests.time_for_interval = 1s;
    const bool is_gated = seed >= 40;
    schedule.guests.gate = is_gated ? records::start_of(15) : kNever;
    detach(schedule);
    schedule.run_up_to(300ms);
    schedule.crash(schedule.any_host());
    Command& stop = schedule.start_command(nullptr, [](const Invocation& invocation) {
      stop_run(invocation.cluster_file, kRun);
      return Summary{.status = "interrupted"};
    });
    EXPECT_EQ(schedule.finish(stop).status, "interrupted") << stop.summary.reason;
    const uint64_t elections = schedule.count<Prepare>();
    (is_gated ? stopped_at_a_gate : stopped_on_the_way) += schedule.ledger().outcome ? 0 : 1;
    schedule.guests.gate = kNever;
    schedule.heal();
    schedule.run_for(30s);
    EXPECT_EQ(schedule.count<Prepare>(), elections);
    schedule.expect_completed(schedule.resume());
  });
  stopped_on_the_way.expect_at_least(10);
  stopped_at_a_gate.expect_at_least(20);
}

TEST(Detached, AttachFollowsARunWhoseCoordinatorItCannotReach) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.intervals = 300;
    schedule.guests.time_for_interval = 1s;
    detach(schedule);
    await_saving(schedule, 3);
    Machine& desk = schedule.world.add_machine("far");
    schedule.cut(desk, *schedule.hosts[2]);
    Command& following = attach(schedule, &desk);
    schedule.run_for(90s);
    ASSERT_FALSE(schedule.ledger().outcome);
    EXPECT_TRUE(following.is_alive()) << following.summary.reason;
    EXPECT_GT(following.summary.saved_until_ns, 0);
    schedule.expect_saved_to_the_end(following);
  });
}

TEST(Detached, OfTwoResumesBesideASilentHostOneGoesOn) {
  for_each_seed(16, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 500ms;
    Command& run = schedule.run();
    await_saving(schedule, 3);
    ++run.interrupts;
    schedule.finish(run);
    schedule.pause(*schedule.agents[2], 1h);
    Command& first = resume_detached(schedule);
    schedule.run_for(1s + schedule.up_to(3s));
    Command& second = schedule.resume();
    schedule.finish(first);
    schedule.finish(second);
    expect_an_end_with_nobody_there(schedule);
  });
}

}  // namespace
}  // namespace simclock::schedules
