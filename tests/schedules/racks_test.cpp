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

// With a dash for a machine that does not vote, and a question mark for one whose rack is not sure.
std::string racks_in_ledger(Schedule& schedule) {
  std::string racks;
  for (HostId machine = 0; machine < schedule.hosts.size(); ++machine) {
    const std::optional<HostId> seat = seat_of(schedule, machine);
    const std::string rack = seat ? schedule.ledger().charter.hosts[*seat].rack() : "-";
    racks += rack.empty() ? "?" : rack;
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

void await_takeover(Schedule& schedule) {
  EXPECT_TRUE(schedule.run_until_next<Prepare>() && schedule.run_until_next<Prune>())
      << schedule.commands.back().summary.reason;
}

void end_commands(Schedule& schedule) {
  std::ranges::for_each(schedule.commands, [&](Command& each) { schedule.world.kill(*each.process); });
}

void restart_with_rack(Schedule& schedule, HostId machine, const std::string& rack) {
  schedule.kill_agent(machine);
  schedule.stated_racks[machine] = rack;
  schedule.start_agent(machine);
  schedule.run_for(4s);
}

// Once more is saved, each file must lie in two of the racks that the machines truly stand in.
void expect_copies_in_two_of(Schedule& schedule, std::string_view true_racks) {
  const Instant shown = schedule.ledger().shown_until;
  ASSERT_TRUE(schedule.run_until([&] { return schedule.ledger().announceable_until > shown + 200ms; }, 1min));
  for (const StoredFile& file : schedule.audit.proposal().files()) {
    std::set<char> racks;
    std::ranges::for_each(schedule.audit.holders_of(file), [&](HostId host) { racks.insert(true_racks[host]); });
    EXPECT_GE(racks.size(), 2U) << file.name;
  }
}

// The machine that had the address stays off.
void move_to_address_of(Schedule& schedule, HostId machine, HostId other) {
  schedule.world.cut_power(*schedule.hosts[machine]);
  schedule.world.cut_power(*schedule.hosts[other]);
  schedule.hosts[machine]->name = std::exchange(schedule.hosts[other]->name, "gone");
  schedule.start_agent(machine);
}

TEST(Racks, TheLastHostOfARackHasAllThatALedgerNamesForAsLongAsItVotes) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(4, 4);
    put_in_racks(schedule, "baaa");
    schedule.guests.count = 1 + seed % 3;
    schedule.guests.time_for_interval = 50ms;
    schedule.run();
    await_saving(schedule, 4);
    schedule.on_order = [&](const Order& order) {
      const bool votes = std::holds_alternative<Commit>(order.body) && seat_of(schedule, 0);
      for (const StoredFile& file : votes ? schedule.audit.proposal().files() : std::vector<StoredFile>{}) {
        EXPECT_TRUE(Audit::holds(*schedule.hosts[0], file)) << file.name;
      }
    };
    // The copies take long to move.
    schedule.hosts[1 + seed % 3]->disk.added_sync_time = 60ms;
    EXPECT_EQ(schedule.finish(drain(schedule, 0)).reason, "");
    await_saving(schedule, 3);
    schedule.on_order = [](const Order&) {};
  });
}

TEST(Racks, ADrainedAndWipedHostDoesNotGetTheRackOfTheMemberWhoseAddressItGets) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    detach(schedule);
    ASSERT_EQ(schedule.finish(drain(schedule, 4)).reason, "");
    schedule.wipe(4);
    const Hosts late = std::array<Hosts, 4>{Hosts{}, {1}, {4}, {1, 4}}[seed % 4];
    swap_addresses(schedule, 1, 4, late);
    EXPECT_THAT(racks_in_ledger(schedule), testing::MatchesRegex(late.empty() ? "abab-" : "a[b-]ab[?-]"));
  });
}

TEST(Racks, AWipedMemberComesBackWithoutItsRackUntilThatIsStatedOrNamed) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(4, 4);
    put_in_racks(schedule, "aabb");
    const Command& run = schedule.run();
    schedule.wipe(3);
    schedule.start_agent(3);
    schedule.run_for(8s);
    EXPECT_EQ(racks_in_ledger(schedule), "aab?");
    EXPECT_TRUE(run.has_said("host3 (host3:7400) has no sure rack"));
    expect_copies_in_two_of(schedule, "aaba");
    expect_copies_in_two_of(schedule, "aabb");
    if (seed % 2 == 0) {
      restart_with_rack(schedule, 3, "c");
    } else {
      EXPECT_EQ(add_in_rack(schedule, 3, "c").reason, "");
    }
    EXPECT_EQ(racks_in_ledger(schedule), "aabc");
  });
}

TEST(Racks, NamingTheOnlySecondOneMovesCopiesThere) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(4, 4);
    put_in_racks(schedule, "aa");
    schedule.cluster_file += "  - host2:7400\n  - host3:7400\n";
    const Command& run = schedule.run();
    await_saving(schedule, 4);
    EXPECT_EQ(add_in_rack(schedule, 3, "b").reason, "");
    expect_copies_in_two_of(schedule, "aaab");
    EXPECT_TRUE(run.has_said("all copies may be lost together"));
    EXPECT_TRUE(run.summary.recoveries.empty());
  });
}

TEST(Racks, AnAgentThatStatesAnotherThanTheUserHasNamedStaysOutUntilItIsAdded) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "abc");
    const Command& run = schedule.run();
    restart_with_rack(schedule, 2, "a");
    EXPECT_EQ(racks_in_ledger(schedule), "ab-");
    EXPECT_TRUE(run.has_said("its agent states rack a, but the run was told that it is in rack c"));
    EXPECT_THAT(add_in_rack(schedule, 2, "").reason, testing::HasSubstr("its agent states rack a"));
    EXPECT_THAT(add_in_rack(schedule, 2, "b").reason, testing::HasSubstr("its agent states rack a"));
    EXPECT_EQ(add_in_rack(schedule, 2, "a").reason, "");
    EXPECT_EQ(racks_in_ledger(schedule), "aba");
  });
}

TEST(Racks, AFileThatDisagreesWithAnAgentStartsNoRun) {
  for_each_seed(1, [](uint64_t) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "abc");
    restart_with_rack(schedule, 2, "a");
    EXPECT_THAT(schedule.finish(schedule.begin_run()).reason, testing::HasSubstr("its agent states rack a"));
  });
}

TEST(Racks, AStrangerAtAnAddressThatWasSilentGetsNoneFromItsLine) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "aba");
    schedule.run();
    end_commands(schedule);
    schedule.kill_agent(schedule.add_host());
    put_in_racks(schedule, "abac");
    schedule.finish(resume_detached(schedule));
    seed % 2 == 0 ? schedule.start_agent(3) : swap_addresses(schedule, 0, 0, {});
    schedule.run_for(8s);
    EXPECT_EQ(racks_in_ledger(schedule), "aba?");
  });
}

TEST(Racks, ANewRunThatGoesOnFromAnotherKeepsThoseOfTheHostsThatAnswer) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "abc");
    Machine& desk = schedule.run().machine;
    await_saving(schedule, 3);
    end_commands(schedule);
    schedule.wipe(2);
    schedule.heal();
    schedule.audit.follows_hosts = false;
    std::string racks;
    schedule.on_order = [&](const Order& order) {
      const auto* commit = std::get_if<Commit>(&order.body);
      for (const ListedHost& host :
           commit != nullptr && racks.empty() ? commit->ledger.charter.hosts : HostList{}.hosts) {
        racks += host.rack().empty() ? "?" : host.rack();
      }
    };
    schedule.start_command(&desk, [](Invocation invocation) {
      invocation.cluster_file.clear();
      return resume_run(invocation, {.as_new_run = true});
    });
    schedule.run_until([&] { return !racks.empty(); }, 1min);
    EXPECT_EQ(racks, "ab?");
    schedule.on_order = [](const Order&) {};
  });
}

TEST(Racks, ARunThatDiesBeforeItsFirstLedgerKeepsThoseThatItWasGiven) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(4, 4);
    put_in_racks(schedule, "abac");
    schedule.delay_of = [](const Notice& notice) {
      return std::holds_alternative<Promised>(notice.body) ? 900ms : 0ms;
    };
    Machine& desk = schedule.begin_run().machine;
    schedule.run_for(700ms);
    ASSERT_EQ(schedule.count<Commit>(), 0U);
    end_commands(schedule);
    schedule.delay_of = [](const Notice&) { return 0ms; };
    schedule.run_for(2s);
    resume_by_folder(schedule, desk);
    await_takeover(schedule);
    EXPECT_EQ(racks_in_ledger(schedule), "abac");
  });
}

TEST(Racks, ThoseThatAreOnlyWrittenIntoTheRememberedFileAreWarnedOf) {
  for_each_seed(1, [](uint64_t) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "");
    schedule.cluster_file = cluster_file_of({0, 1, 2});
    Machine& desk = schedule.run().machine;
    end_commands(schedule);
    put_in_racks(schedule, "aba");
    const Command& resumed = resume_by_folder(schedule, desk);
    await_takeover(schedule);
    EXPECT_TRUE(resumed.has_said("the cluster file puts host1:7400 in rack b"));
  });
}

TEST(Racks, ACopyOfADiskDoesNotTakeItsPlaceWhileItRestarts) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "aabbc");
    schedule.run();
    await_saving(schedule, 5);
    schedule.roll_back(0, schedule.hosts[3]->disk.back_up());
    schedule.start_agent(0);
    schedule.run_for(5s);
    schedule.kill_agent(3);
    schedule.run_for(5s);
    schedule.start_agent(3);
    schedule.run_for(5s);
    EXPECT_EQ(schedule.ledger().members(), (Hosts{1, 2, 3, 4}));
  });
}

TEST(Racks, ACopyOfADiskThatIsFoundWhileItsOriginalIsOffHasNone) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "aabbc");
    seed % 2 == 0 ? detach(schedule) : schedule.run();
    await_saving(schedule, 5);
    schedule.world.cut_power(*schedule.hosts[3]);
    schedule.roll_back(0, schedule.hosts[3]->disk.back_up());
    if (seed % 2 == 0) {
      schedule.kill_agent(4);
      schedule.start_agent(4);
    }
    schedule.start_agent(0);
    schedule.run_for(10s);
    EXPECT_EQ(racks_in_ledger(schedule).front(), '?');
    EXPECT_EQ(add_in_rack(schedule, 0, "a").reason, "");
    EXPECT_EQ(racks_in_ledger(schedule).front(), 'a');
  });
}

TEST(Racks, HostsThatSwapAddressesInMidRunKeepTheirNames) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    schedule.settings.copies = 3;
    seed % 2 == 0 ? detach(schedule) : schedule.run();
    await_saving(schedule, 5);
    std::ranges::for_each(Hosts{1, 2}, [&](HostId host) { schedule.world.cut_power(*schedule.hosts[host]); });
    std::swap(schedule.hosts[1]->name, schedule.hosts[2]->name);
    schedule.start_agent(1);
    schedule.run_up_to(3s);
    schedule.start_agent(2);
    schedule.run_for(8s);
    EXPECT_EQ(seat_of(schedule, 1), 1U);
    EXPECT_EQ(seat_of(schedule, 2), 2U);
    schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
      return Summary{.status = change_hosts(invocation.results, invocation.cluster_file, kRun,
                                            {HostRequest::Kind::kDrain, "host1"})};
    }));
    EXPECT_EQ(racks_in_ledger(schedule), "a-aba");
  });
}

TEST(Racks, EachAdviceHelpsWhenMostAgentsStateOthers) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "abc");
    Command& run = seed % 2 == 0 ? detach(schedule) : schedule.run();
    await_saving(schedule, 3);
    schedule.kill_agent(1);
    restart_with_rack(schedule, 2, "e");
    restart_with_rack(schedule, 1, "d");
    const std::string reason = schedule.finish(seed % 2 == 0 ? attach(schedule) : run).reason;
    EXPECT_THAT(reason, testing::HasSubstr("start its agent with `--rack c`. If it has, give it rack e in the file"));
    if (seed / 2 == 0) {
      put_in_racks(schedule, "ade");
    } else {
      restart_with_rack(schedule, 1, "b");
      restart_with_rack(schedule, 2, "c");
    }
    schedule.resume(&run.machine);
    await_takeover(schedule);
    EXPECT_EQ(racks_in_ledger(schedule), seed / 2 == 0 ? "ade" : "abc");
  });
}

TEST(Racks, AttachPassesOnThatOfAHostWithANewAddressAndOnlyChecksTheRest) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    put_in_racks(schedule, "abb");
    detach(schedule);
    await_saving(schedule, 3);
    schedule.cut_all_power();
    schedule.hosts[1]->name = seed % 2 == 0 ? "moved" : "host1";
    schedule.heal();
    schedule.run_for(1s);
    put_in_racks(schedule, "aab");
    const Command& attached = attach(schedule);
    schedule.run_for(15s);
    // The others have taken over without it.
    EXPECT_EQ(add_in_rack(schedule, 1, "").reason, "");
    EXPECT_EQ(racks_in_ledger(schedule), seed % 2 == 0 ? "aab" : "abb");
    EXPECT_EQ(attached.has_said("the cluster file puts host1:7400 in rack a"), seed % 2 != 0);
    expect_copies_in_two_of(schedule, racks_in_ledger(schedule));
  });
}

TEST(Racks, TwoHostsThatAnswerLateAtEachOthersAddressesKeepTheirOwn) {
  for_each_seed(3, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    schedule.settings.copies = 3;
    detach(schedule);
    await_saving(schedule, 5);
    if (seed % 3 == 1) {
      schedule.wipe(1);
    }
    swap_addresses(schedule, 1, 2, {1, 2});
    // The empty disk retires the other if it answers first.
    EXPECT_THAT(racks_in_ledger(schedule), testing::MatchesRegex(seed % 3 == 1 ? "a[?][a?]ba" : "ababa"));
  });
}

TEST(Racks, OneOfTwoThatHaveSwappedAddressesJoinsThoughItMissesTheTakeover) {
  for_each_seed(5, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    detach(schedule);
    await_saving(schedule, 5);
    const HostId late = seed % 5;
    swap_addresses(schedule, late, (late + 1) % 5, {late});
    EXPECT_EQ(racks_in_ledger(schedule), "ababa");
    const Command& attached = attach(schedule);
    schedule.run_for(2s);
    EXPECT_THAT(attached.summary.warnings, testing::Each(testing::Not(testing::EndsWith("left out: "))));
  });
}

TEST(Racks, AFileFromBeforeASwapIsRefusedIfNamedAndElseNotHeeded) {
  for_each_seed(3, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "ababa");
    schedule.settings.copies = 3;
    // In the last, `resume` is the first to see the swap.
    Machine& desk = seed % 3 == 2 ? schedule.run().machine : detach(schedule).machine;
    await_saving(schedule, 5);
    end_commands(schedule);
    swap_addresses(schedule, 1, 2, seed % 3 == 1 ? Hosts{1, 2} : Hosts{});
    EXPECT_THAT(schedule.finish(schedule.resume(&desk)).reason, testing::HasSubstr("its disk is in rack b"));
    const Command& resumed = resume_by_folder(schedule, desk);
    await_takeover(schedule);
    EXPECT_EQ(racks_in_ledger(schedule), "ababa");
    EXPECT_TRUE(resumed.has_said("the cluster file puts host1:7400 in rack b"));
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

TEST(Racks, ThatOfAnAdditionOutlastsResumeUntilItsAgentAndTheFileNameAnother) {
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
    for (int resumes = 0; resumes < 2; ++resumes) {
      end_commands(schedule);
      resume_by_folder(schedule, desk);
      await_takeover(schedule);
      EXPECT_EQ(racks_in_ledger(schedule)[machine], 'b');
    }
    end_commands(schedule);
    put_in_racks(schedule, machine == 1 ? "acaa" : "abac");
    EXPECT_THAT(schedule.finish(schedule.resume(&desk)).reason, testing::HasSubstr("its disk is in rack b"));
    restart_with_rack(schedule, machine, "c");
    schedule.resume(&desk);
    await_takeover(schedule);
    EXPECT_EQ(racks_in_ledger(schedule)[machine], 'c');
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
    EXPECT_EQ(racks_in_ledger(schedule), "ab-?");
    schedule.heal();
    put_in_racks(schedule, "abaa");
    schedule.resume(&run.machine);
    ASSERT_TRUE(schedule.run_until_next<Prepare>() && schedule.run_until_next<Prune>());
    EXPECT_EQ(racks_in_ledger(schedule), "ab-a");
  });
}

TEST(Racks, AReplacementHasTheOneThatItStatesAndChangesNoOther) {
  for_each_seed(3, [](uint64_t seed) {
    Schedule schedule(5, 5);
    put_in_racks(schedule, "abcab");
    schedule.settings.copies = 3;
    detach(schedule);
    await_saving(schedule, 5);
    schedule.wipe(0);
    schedule.stated_racks[0] = "c";
    // It meets a takeover, another host that is down, or neither.
    seed % 3 == 2 ? void() : schedule.kill_agent(seed % 3 == 0 ? 4 : 2);
    schedule.start_agent(0);
    schedule.run_for(5s);
    schedule.heal();
    schedule.run_for(8s);
    EXPECT_EQ(racks_in_ledger(schedule), "cbcab");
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
    schedule.start_agent(2);
    schedule.run_for(1s);
    ASSERT_EQ(add_in_rack(schedule, 2, "").reason, "");
    EXPECT_TRUE(schedule.ledger().charter.hosts[seat_of(schedule, 2).value_or(0)].is_spare);
    // A lost packet can make it rehearse for another host, which is a spare's job.
    const auto has_guests = [&] {
      return std::ranges::any_of(schedule.ledger().logs(),
                                 [](const StoredFile& log) { return log.name.ends_with("host3.log"); });
    };
    EXPECT_FALSE(schedule.run_until(has_guests, 10s));
    schedule.crash(schedule.has_workers(0) ? 0 : 1);
    EXPECT_TRUE(schedule.run_until(has_guests, 1min));
  });
}

}  // namespace
}  // namespace simclock::schedules
