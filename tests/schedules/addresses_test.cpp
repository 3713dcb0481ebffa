// Hosts that come back at addresses which the ledger lacks, and so cannot find each other until a command has.

#include <fmt/format.h>

#include "cluster/detached/host_change.h"
#include "cluster/detached/onlooker.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

void detach_long_run(Schedule& schedule) {
  schedule.guests.intervals = 400;
  schedule.guests.time_for_interval = 500ms;
  detach(schedule);
  await_saving(schedule, schedule.hosts.size());
}

void move(Schedule& schedule, const std::map<HostId, std::string>& names) {
  for (const auto& [host, name] : names) {
    schedule.world.cut_power(*schedule.hosts[host]);
    schedule.hosts[host]->name = name;
  }
  schedule.cluster_file = "key_file: key\nhosts:\n";
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    schedule.cluster_file += fmt::format("  - {}:7400\n", schedule.hosts[host]->name);
    schedule.start_agent(host);
  }
}

// As an `attach` does that is ended at once.
void look_once(Schedule& schedule) {
  schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
    const Onlooker onlooker(invocation.cluster_file, "", kRun);
    return Summary{};
  }));
}

TEST(NewAddresses, ArePassedOnByAnAdditionThatFindsNoCoordinator) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(2, 2);
    detach_long_run(schedule);
    move(schedule, {{0, "host7"}});
    schedule.cluster_file = cluster_file_of({seed % 2 == 0 ? 7U : 0U, 1});
    schedule.run_for(1min);
    EXPECT_EQ(schedule.finish(add(schedule, 7)).reason, "");
    await_saving(schedule, 2);
  });
}

TEST(NewAddresses, ArePassedOnByACommandsFirstLook) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    detach_long_run(schedule);
    move(schedule, {{0, "a"}, {1, "b"}, {2, "c"}});
    schedule.run_for(5s);
    look_once(schedule);
    await_saving(schedule, 3);
  });
}

TEST(NewAddresses, ThatOnlyTheOthersKnowDoNotKeepAHostFromTakingOver) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    detach_long_run(schedule);
    schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
      Site site(invocation.cluster_file, "", 0, kRun);
      canvass_run(site, {.hints = {scenario::parse_host_address("c:7400")}});
      return Summary{};
    }));
    move(schedule, {{2, "c"}});
    const Instant shown = schedule.ledger().shown_until;
    EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().announceable_until > shown; }, 2min));
  });
}

TEST(NewAddresses, AHostThatCannotCallItselfLeavesTheTakeoverToAnother) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(5, 5);
    detach_long_run(schedule);
    schedule.cut(*schedule.hosts[3], *schedule.hosts[3]);
    schedule.crash(4);
    const Instant shown = schedule.ledger().shown_until;
    EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().announceable_until > shown; }, 2min));
  });
}

void swap_addresses(Schedule& schedule, HostId one, HostId other) {
  for (const HostId host : {one, other}) {
    schedule.world.cut_power(*schedule.hosts[host]);
  }
  std::swap(schedule.hosts[one]->name, schedule.hosts[other]->name);
}

TEST(SwappedAddresses, AHostIsFoundWhereTheDrainedDiskWasThatAnswersForIt) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(5, 5);
    schedule.chance_of_a_trial = 0;
    detach_long_run(schedule);
    ASSERT_EQ(schedule.finish(drain(schedule, 1)).reason, "");
    swap_addresses(schedule, 0, 1);
    schedule.start_agent(1);
    await_saving(schedule, 3);
    // A takeover meets the drained disk while host0 is still away.
    if (seed % 2 == 1) {
      schedule.crash(4);
      schedule.start_agent(4);
      schedule.run_for(5s);
      await_saving(schedule, 3);
    }
    schedule.start_agent(0);
    EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().members().contains(0); }, 1min));
  });
}

TEST(SwappedAddresses, AddingOneOfTwoHostsKeepsTheOthersAddress) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(5, 5);
    schedule.chance_of_a_trial = 0;
    detach_long_run(schedule);
    ASSERT_EQ(schedule.finish(drain(schedule, 1)).reason, "");
    swap_addresses(schedule, 0, 1);
    schedule.start_agent(1);
    await_saving(schedule, 3);
    ASSERT_EQ(schedule.finish(add(schedule, 0)).reason, "");
    schedule.start_agent(0);
    EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().members().size() == 5; }, 1min));
  });
}

TEST(SwappedAddresses, AResumeFindsAHostAtTheAddressOfOneThatWasAddedAndDrained) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.chance_of_a_trial = 0;
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 500ms;
    Command& run = schedule.run();
    const HostId added = schedule.add_host();
    schedule.start_agent(added);
    schedule.run_for(400ms);
    ASSERT_EQ(schedule.finish(add(schedule, added)).reason, "");
    ASSERT_EQ(schedule.finish(drain(schedule, added)).reason, "");
    ++run.interrupts;
    schedule.finish(run);
    swap_addresses(schedule, 0, added);
    schedule.start_agent(0);
    schedule.start_agent(added);
    schedule.run_for(1s);
    schedule.expect_saved_to_the_end(resume_by_folder(schedule, run.machine));
  });
}

// The cluster file goes on lacking it.
HostId add_unlisted_host(Schedule& schedule) {
  const std::string file = schedule.cluster_file;
  const HostId added = schedule.add_host();
  schedule.cluster_file = file;
  schedule.start_agent(added);
  schedule.run_for(400ms);
  EXPECT_EQ(schedule.finish(add(schedule, added)).reason, "");
  return added;
}

// A plain `resume` goes on while that host is away, and must take it back later.
void expect_return_after_resume(Schedule& schedule, Machine& desk, HostId away) {
  resume_by_folder(schedule, desk);
  schedule.run_for(10s);
  await_saving(schedule, schedule.hosts.size() - 1);
  schedule.start_agent(away);
  EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().members().contains(away); }, 1min));
}

TEST(SwappedAddresses, AResumeKeepsCallingTheAddedAddressWhereAHostMayBeNow) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(4, 4);
    schedule.chance_of_a_trial = 0;
    schedule.guests.intervals = 400;
    schedule.guests.time_for_interval = 500ms;
    Command& run = schedule.run();
    const HostId added = add_unlisted_host(schedule);
    ++run.interrupts;
    schedule.finish(run);
    swap_addresses(schedule, seed % 4, added);
    schedule.start_agent(added);
    schedule.run_for(1s);
    expect_return_after_resume(schedule, run.machine, seed % 4);
  });
}

TEST(SwappedAddresses, AHostThatATakeoverPutsAtAnAddedAddressIsKeptByAResume) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(4, 4);
    schedule.chance_of_a_trial = 0;
    schedule.guests.intervals = 400;
    schedule.guests.time_for_interval = 500ms;
    const Command& run = detach(schedule);
    await_saving(schedule, 4);
    const HostId added = add_unlisted_host(schedule);
    const bool is_found = seed % 2 == 0;
    for (Machine* host : schedule.hosts) {
      schedule.world.cut_power(*host);
    }
    std::swap(schedule.hosts[0]->name, schedule.hosts[added]->name);
    for (HostId host = is_found ? 0 : 1; host <= added; ++host) {
      schedule.start_agent(host);
    }
    schedule.run_for(10s);
    await_saving(schedule, is_found ? 5 : 4);
    if (is_found) {
      schedule.crash(0);
    }
    expect_return_after_resume(schedule, run.machine, 0);
  });
}

}  // namespace
}  // namespace simclock::schedules
