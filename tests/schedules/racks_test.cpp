// Hosts that turn up at each other's addresses, or at those of drained hosts.

#include <fmt/format.h>

#include "cluster/detached/host_change.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

// Each letter is the rack of one machine, whatever address that has later.
void put_in_racks(Schedule& schedule, std::string_view racks) {
  schedule.guests.intervals = 400;
  schedule.guests.time_for_interval = 500ms;
  schedule.cluster_file = "key_file: key\nhosts:\n";
  for (HostId host = 0; const char rack : racks) {
    schedule.cluster_file += fmt::format("  - {{address: '{}:7400', rack: {}}}\n", schedule.hosts[host++]->name, rack);
  }
}

std::optional<HostId> seat_of(Schedule& schedule, HostId machine) {
  const Electorate& voters = schedule.ledger().electorates.back();
  const auto seat =
      std::ranges::find(voters, Audit::vote_of(*schedule.hosts[machine]).disk, &Electorate::value_type::second);
  return seat == voters.end() ? std::nullopt : std::optional(seat->first);
}

// With a dash for a machine that does not vote.
std::string racks_in_ledger(Schedule& schedule) {
  std::string racks;
  for (HostId machine = 0; machine < schedule.hosts.size(); ++machine) {
    const std::optional<HostId> seat = seat_of(schedule, machine);
    racks += seat ? schedule.ledger().charter.hosts[*seat].rack : "-";
  }
  return racks;
}

// All are switched off for it. The late ones start once the others have taken over.
void swap_addresses(Schedule& schedule, HostId one, HostId other, const Hosts& late) {
  std::ranges::for_each(schedule.hosts, [&](Machine* host) { schedule.world.cut_power(*host); });
  std::swap(schedule.hosts[one]->name, schedule.hosts[other]->name);
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    late.contains(host) ? void() : schedule.start_agent(host);
  }
  schedule.run_for(8s);
  std::ranges::for_each(late, [&](HostId host) { schedule.start_agent(host); });
  schedule.run_for(8s);
}

const Summary& add_in_rack(Schedule& schedule, HostId machine, const std::string& rack) {
  const HostRequest request{HostRequest::Kind::kAdd, schedule.hosts[machine]->name + ":7400", rack};
  return schedule.finish(schedule.start_command(nullptr, [=](const Invocation& invocation) {
    return Summary{.status = change_hosts(invocation.results, invocation.cluster_file, kRun, request)};
  }));
}

// The machine that had the address stays off.
void move_to_address_of(Schedule& schedule, HostId machine, HostId other) {
  schedule.world.cut_power(*schedule.hosts[machine]);
  schedule.world.cut_power(*schedule.hosts[other]);
  schedule.hosts[machine]->name = std::exchange(schedule.hosts[other]->name, "gone");
  schedule.start_agent(machine);
}

TEST(Racks, ADrainedAndWipedHostDoesNotTakeTheSeatOfTheMemberWhoseAddressItGets) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    detach(schedule);
    ASSERT_EQ(schedule.finish(drain(schedule, 4)).reason, "");
    schedule.wipe(4);
    const Hosts late = std::array<Hosts, 4>{Hosts{}, {1}, {4}, {1, 4}}[seed % 4];
    swap_addresses(schedule, 1, 4, late);
    EXPECT_THAT(racks_in_ledger(schedule), testing::MatchesRegex(late.empty() ? "abab-" : "a[b-]ab-"));
  });
}

TEST(Racks, AMemberIsLookedForAtADrainedHostsAddressBeforeANewMachineGetsItsSeat) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    detach(schedule);
    ASSERT_EQ(schedule.finish(drain(schedule, 4)).reason, "");
    schedule.wipe(4);
    schedule.hosts[4]->memory.put("/etc/machine-id", "installed anew");
    swap_addresses(schedule, 1, 4, {});
    EXPECT_EQ(racks_in_ledger(schedule), "abab-");
  });
}

TEST(Racks, AWipedMemberStillComesBackByItselfAndADrainedOneOnceItIsAdded) {
  for_each_seed(3, [](uint64_t seed) {
    Schedule schedule(4, 4);
    put_in_racks(schedule, "abab");
    for (Machine* host : seed % 3 == 0 ? schedule.hosts : std::vector<Machine*>{}) {
      host->memory.put("/etc/machine-id", "cloned");
    }
    detach(schedule);
    ASSERT_EQ(schedule.finish(drain(schedule, 3)).reason, "");
    schedule.wipe(3);
    schedule.wipe(1);
    if (seed % 3 == 1) {
      schedule.hosts[1]->memory.put("/etc/machine-id", "installed anew");
    }
    schedule.heal();
    schedule.run_for(10s);
    EXPECT_EQ(racks_in_ledger(schedule), "aba-");
    move_to_address_of(schedule, 3, 2);
    schedule.run_for(5s);
    EXPECT_EQ(add_in_rack(schedule, 3, "").reason, "");
    EXPECT_THAT(racks_in_ledger(schedule), testing::MatchesRegex(seed % 3 == 0 ? "ab-[ab]" : "ab-b"));
  });
}

TEST(Racks, TwoHostsThatAnswerLateAtEachOthersAddressesKeepTheirOwn) {
  for_each_seed(3, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    schedule.settings.copies = 3;
    for (Machine* host : seed % 3 == 0 ? schedule.hosts : std::vector<Machine*>{}) {
      host->memory.put("/etc/machine-id", "cloned");
    }
    detach(schedule);
    await_saving(schedule, 5);
    if (seed % 3 == 1) {
      schedule.wipe(1);
    }
    swap_addresses(schedule, 1, 2, {1, 2});
    EXPECT_EQ(racks_in_ledger(schedule), "ababa");
  });
}

TEST(Racks, ThoseThatFollowedSwappedAddressesOutlastAResumeWithTheSameFile) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    schedule.settings.copies = 3;
    detach(schedule);
    await_saving(schedule, 5);
    swap_addresses(schedule, 1, 2, seed % 2 == 0 ? Hosts{} : Hosts{1, 2});
    ASSERT_EQ(racks_in_ledger(schedule), "ababa");
    schedule.resume(&schedule.commands.front().machine);
    ASSERT_TRUE(schedule.run_until_next<Prepare>() && schedule.run_until_next<Prune>());
    EXPECT_EQ(racks_in_ledger(schedule), "ababa");
  });
}

TEST(Racks, ADrainIsOfTheMemberThatNowHasADrainedHostsAddress) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 4)).reason, "");
    move_to_address_of(schedule, 1, 4);
    await_saving(schedule, 3);
    ASSERT_EQ(schedule.finish(drain(schedule, 4)).reason, "");
    EXPECT_TRUE(schedule.ledger().releases(Audit::vote_of(*schedule.hosts[1]).disk));
    schedule.world.cut_power(*schedule.hosts[1]);
    schedule.hosts[1]->name = "host1";
    schedule.start_agent(1);
    schedule.run_for(5s);
    EXPECT_EQ(racks_in_ledger(schedule), "a-ab-");
  });
}

TEST(Racks, ThatOfAnAdditionOutlastsResumeUntilTheClusterFileChanges) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(4, 4);
    put_in_racks(schedule, "abaa");
    Machine& desk = schedule.run().machine;
    ASSERT_EQ(schedule.finish(drain(schedule, 3)).reason, "");
    const HostId machine = seed % 2 == 0 ? 3 : 1;
    if (machine == 1) {
      move_to_address_of(schedule, 1, 3);
      await_saving(schedule, 2);
    }
    ASSERT_EQ(add_in_rack(schedule, machine, "b").reason, "");
    const auto rack_after_resume = [&] {
      std::ranges::for_each(schedule.commands, [&](Command& each) { schedule.world.kill(*each.process); });
      schedule.resume(&desk);
      EXPECT_TRUE(schedule.run_until_next<Prepare>() && schedule.run_until_next<Prune>());
      return racks_in_ledger(schedule)[machine];
    };
    EXPECT_EQ(rack_after_resume(), 'b');
    EXPECT_EQ(rack_after_resume(), 'b');
    put_in_racks(schedule, "acac");
    EXPECT_EQ(rack_after_resume(), 'c');
    put_in_racks(schedule, "baaa");
    EXPECT_EQ(rack_after_resume(), 'a');
  });
}

TEST(Racks, ADrainedDiskIsRememberedThoughAnotherMachineIsAddedAtItsAddress) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "aba");
    Command& run = schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 2)).reason, "");
    move_to_address_of(schedule, schedule.add_host(), 2);
    schedule.run_for(500ms);
    ASSERT_EQ(add_in_rack(schedule, 3, "").reason, "");
    EXPECT_EQ(racks_in_ledger(schedule), "ab-a");
    schedule.heal();
    put_in_racks(schedule, "abaa");
    schedule.resume(&run.machine);
    ASSERT_TRUE(schedule.run_until_next<Prepare>() && schedule.run_until_next<Prune>());
    EXPECT_EQ(racks_in_ledger(schedule), "ab-a");
  });
}

TEST(Racks, AReplacementThatIsClonedFromAnotherHostChangesNone) {
  for_each_seed(3, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "abcab");
    schedule.settings.copies = 3;
    detach(schedule);
    await_saving(schedule, 5);
    schedule.wipe(0);
    schedule.hosts[0]->memory.put("/etc/machine-id", "host2");
    // It meets a takeover, a twin that is down, or neither.
    seed % 3 == 2 ? void() : schedule.kill_agent(seed % 3 == 0 ? 4 : 2);
    schedule.start_agent(0);
    schedule.run_for(5s);
    schedule.heal();
    schedule.run_for(8s);
    EXPECT_EQ(racks_in_ledger(schedule), "abcab");
  });
}

TEST(Racks, ASpareThatIsInstalledAnewAndAddedAgainStaysASpare) {
  for_each_seed(1, [](uint64_t) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "ab");
    schedule.cluster_file += "spares: [host2:7400]\n";
    schedule.settings.spares = {2};
    schedule.run();
    ASSERT_EQ(schedule.finish(drain(schedule, 2)).reason, "");
    schedule.wipe(2);
    schedule.hosts[2]->memory.put("/etc/machine-id", "installed anew");
    schedule.start_agent(2);
    schedule.run_for(1s);
    ASSERT_EQ(add_in_rack(schedule, 2, "").reason, "");
    EXPECT_TRUE(schedule.ledger().charter.hosts[seat_of(schedule, 2).value_or(0)].is_spare);
    EXPECT_FALSE(schedule.run_until([&] { return schedule.has_workers(2); }, 10s));
  });
}

}  // namespace
}  // namespace simclock::schedules
