// Seeded schedules of where copies lie, and of disks that have little room for them.

#include "base/disk_reserve.h"
#include "unit/cluster/schedule.h"

namespace simclock::cluster::model {
namespace {

size_t machines_with(const Schedule& schedule, const StoredFile& file) {
  std::set<HostId> machines;
  for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
    if (schedule.hosts.all[host].up && schedule.hosts.has(host, file)) {
      machines.insert(host / 2);
    }
  }
  return machines.size();
}

// Returns whether it was a member again before the end.
bool leave_and_return(Schedule& schedule, HostId host, const std::function<void()>& watch) {
  const Coordinator& coordinator = schedule.coordinators.back();
  schedule.run_for(schedule.up_to(400ms));
  schedule.crash(host);
  schedule.run_for(300ms + schedule.up_to(600ms));
  schedule.hosts.all[host].up = true;
  schedule.run_until([&] {
    watch();
    return !coordinator.alive();
  });
  EXPECT_EQ(coordinator.leader.verdict().value_or(Verdict{}).kind, Verdict::Kind::kEnded);
  return coordinator.leader.driver() != nullptr && coordinator.leader.driver()->team().members.contains(host);
}

TEST(RoomSchedules, MovesThatMakeNoRoomForACheckpointAreGivenUp) {
  uint64_t given_up = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3, false);
    Coordinator& coordinator = schedule.coordinators.back();
    coordinator.hopes_for_room = true;
    for (Hosts::Host& host : schedule.hosts.all) {
      host.lacks_room = true;
    }
    expect_saved_to_the_end(schedule, coordinator);
    EXPECT_LE(coordinator.moves_for_room, 3U);
    given_up += coordinator.moves_for_room == 3 ? 1 : 0;
  });
  EXPECT_GT(given_up, kSchedules / 2);
}

// The modelled coordinator objects to such a move.
TEST(RoomSchedules, NoGuestMovesForACheckpointOnceWorkersHaveFinished) {
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    Coordinator& coordinator = schedule.coordinators.back();
    coordinator.hopes_for_room = true;
    const Instant full_at = kEnd - schedule.up_to((kEnd - kStart) / 2);
    schedule.run_until([&] { return schedule.audit.saved_until() >= full_at; });
    schedule.hosts.all[schedule.any_host()].lacks_room = true;
    expect_saved_to_the_end(schedule, coordinator);
  });
}

TEST(RoomSchedules, AHostThatIsNeededIsTakenBackAlthoughNoCheckpointFits) {
  uint64_t returns = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    for (Hosts::Host& host : schedule.hosts.all) {
      host.lacks_room = true;
    }
    returns += schedule.hosts.all.size() <= 3 && leave_and_return(schedule, 1, [] {}) ? 1 : 0;
  });
  EXPECT_GT(returns, kSchedules / 8);
}

// Each of its returns and losses takes the run back to time 0.
TEST(RoomSchedules, AHostThatFailsWheneverItIsTakenBackDoesNotKeepTheRunAtItsStart) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 2);
    schedule.hosts.time_for_interval = 5s;  // So that the run outlasts a host's longest probation.
    for (Hosts::Host& host : schedule.hosts.all) {
      host.lacks_room = true;
    }
    Coordinator& coordinator = schedule.coordinators.back();
    const auto is_member = [&] {
      const EpochDriver* driver = coordinator.leader.driver();
      return driver != nullptr && driver->running() && driver->team().members.contains(1);
    };
    uint32_t losses = 0;
    for (; coordinator.alive() && losses < 1000; ++losses) {
      schedule.crash(1);
      schedule.run_for(300ms);
      schedule.hosts.all[1].up = true;
      schedule.run_until([&] { return is_member() || !coordinator.alive(); });
    }
    EXPECT_THAT(losses, testing::AllOf(testing::Gt(30U), testing::Lt(1000U)));
    EXPECT_LE(coordinator.leader.epoch().number, 4U) << "only its first loss and one at the end may begin an epoch";
    EXPECT_EQ(schedule.finish(coordinator).kind, Verdict::Kind::kEnded);
  }
}

TEST(RoomSchedules, AHostThatRestartsSeveralTimesInALongRunIsSoonTakenBackEachTime) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 2);
    if (schedule.hosts.all.size() > 3) {
      continue;
    }
    schedule.hosts.time_for_interval = 5s;
    for (Hosts::Host& host : schedule.hosts.all) {
      host.lacks_room = true;
    }
    const Leader& leader = schedule.coordinators.back().leader;
    schedule.run_for(1min);
    for (int restart = 0; restart < 6; ++restart) {
      schedule.crash(1);
      schedule.run_for(1s);
      schedule.hosts.all[1].up = true;
      const WallTime returned = schedule.timeline.now;
      schedule.run_until([&] {
        return leader.verdict() || (leader.driver() != nullptr && leader.driver()->running() &&
                                    leader.driver()->team().members.contains(1));
      });
      EXPECT_LT(schedule.timeline.now - returned, 30s) << restart;
    }
  }
}

TEST(RoomSchedules, CopiesPartAgainWhenTheOtherMachineIsBack) {
  uint64_t returns = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    if (schedule.hosts.all.size() == 3 && leave_and_return(schedule, 2, [] {})) {
      ++returns;
      for (const StoredFile& log : schedule.coordinators.back().leader.driver()->proposal().ledger.logs()) {
        EXPECT_EQ(machines_with(schedule, log), 2U) << log.name;
      }
    }
  });
  EXPECT_GT(returns, kSchedules / 16);
}

TEST(RoomSchedules, AHostThatReturnsToALoneOneAlwaysHasAllThatItsLedgerNames) {
  uint64_t returns = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    const auto watch = [&] {
      const std::vector<StoredFile> files = schedule.hosts.all[1].disk.vote.accepted.value_or(History{}).files();
      EXPECT_TRUE(testing::Test::HasFailure() ||
                  std::ranges::all_of(files, [&](const StoredFile& file) { return schedule.hosts.has(1, file); }));
    };
    returns += schedule.hosts.all.size() == 2 && leave_and_return(schedule, 1, watch) ? 1 : 0;
  });
  EXPECT_GT(returns, kSchedules / 16);
}

constexpr uint64_t kPackBytes = 30 << 20;

// Lets the run take a checkpoint of large packs, and then leaves each disk room for so many more.
void crowd(Schedule& schedule, const std::function<uint64_t(HostId)>& spare_packs) {
  schedule.hosts.pack_bytes = kPackBytes;
  schedule.run_for(600ms + schedule.up_to(600ms));
  for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
    schedule.hosts.all[host].capacity = schedule.hosts.used_bytes(host) + spare_packs(host) * kPackBytes + kDiskReserve;
  }
}

uint64_t checkpoints_given_up(const Coordinator& coordinator) {
  return std::ranges::count_if(coordinator.warnings,
                               [](const std::string& text) { return text.ends_with("its start"); });
}

void expect_only_to_lose(const Schedule& schedule, HostId victim) {
  for (const Recovery& recovery : schedule.coordinators.back().leader.recoveries()) {
    EXPECT_TRUE(recovery.lost == host_name(victim) || recovery.cause.find("no room") != std::string::npos)
        << recovery.cause;
  }
  const EpochDriver* driver = schedule.coordinators.back().leader.driver();
  for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
    EXPECT_TRUE(host == victim || driver == nullptr || driver->team().members.contains(host)) << host;
  }
}

// Most disks are full, and two have room for all that the lost one held.
TEST(RoomSchedules, ALostHostsFilesGoWhereThereIsRoom) {
  uint64_t shed = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 5);
    const HostId victim = schedule.any_host();
    crowd(schedule, [&](HostId host) {
      const size_t after_victim = (host + schedule.hosts.all.size() - victim) % schedule.hosts.all.size();
      return after_victim == 1 || after_victim == 3 ? 100 : 0;
    });
    schedule.crash(victim);
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    expect_only_to_lose(schedule, victim);
    EXPECT_EQ(checkpoints_given_up(schedule.coordinators.back()), 0U);
    shed += schedule.hosts.files_shed;
  });
  EXPECT_GT(shed, kSchedules / 8);
}

TEST(RoomSchedules, DisksThatCannotHoldTheCheckpointCostItOrARunThatCanBeResumed) {
  uint64_t given_up = 0;
  uint64_t failures = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    crowd(schedule, [&](HostId) { return schedule.random().below(2); });
    const HostId victim = schedule.any_host();
    schedule.crash(victim);
    Coordinator& first = schedule.coordinators.back();
    const Verdict verdict = schedule.finish(first);
    expect_only_to_lose(schedule, victim);
    given_up += checkpoints_given_up(first);
    if (verdict.kind != Verdict::Kind::kEnded) {
      EXPECT_FALSE(schedule.repeatable()) << verdict.reason;
      EXPECT_THAT(verdict.reason, testing::StartsWith("the run does not fit on"));
      ++failures;
      for (Hosts::Host& host : schedule.hosts.all) {
        host.capacity += 100 * kPackBytes;
      }
      first.kill();
      expect_saved_to_the_end(schedule, schedule.add_coordinator());
    }
  });
  EXPECT_GT(given_up, kSchedules / 16);
  EXPECT_GT(failures, 0U);
}

TEST(RoomSchedules, RecordsThatNearTheEndOfOneDiskGoElsewhereAndCostNoHost) {
  uint64_t shortages = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 4);
    crowd(schedule, [](HostId) { return 100; });
    const HostId full = schedule.any_host();
    schedule.hosts.all[full].capacity = schedule.hosts.used_bytes(full) + kVotesDiskReserve;
    Coordinator& coordinator = schedule.coordinators.back();
    expect_saved_to_the_end(schedule, coordinator);
    EXPECT_EQ(coordinator.leader.driver()->team().members.size(), schedule.hosts.all.size());
    EXPECT_EQ(checkpoints_given_up(coordinator), 0U);
    shortages += coordinator.leader.recoveries().empty() ? 0 : 1;
  });
  EXPECT_GT(shortages, kSchedules / 4);
}

TEST(RoomSchedules, WorkersThatDieWhileRoomIsMadeDoNotCutThatShort) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(300ms));
    Leader& leader = schedule.coordinators.back().leader;
    const Epoch epoch = leader.epoch();
    leader.on_notice(0, {epoch, Trouble{Trouble::Kind::kShortOfDisk, "short"}});
    leader.on_notice(1, {epoch, Trouble{Trouble::Kind::kWorker, "its pack is gone"}});
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    ASSERT_EQ(leader.recoveries().size(), 1U);
    EXPECT_EQ(leader.recoveries().front().cause, "host0: short");
  });
}

// The guests' files fit, but never beside a checkpoint that is being taken.
TEST(RoomSchedules, ACheckpointThatIsNotCommittedGivesWayToFiles) {
  uint64_t put_off = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    Coordinator& coordinator = schedule.coordinators.back();
    schedule.run_until([&] {
      const EpochDriver* driver = coordinator.leader.driver();
      if (coordinator.alive() && driver != nullptr && driver->writing_checkpoint() && !driver->is_cramped()) {
        coordinator.leader.on_notice(0, {coordinator.leader.epoch(), Trouble{Trouble::Kind::kShortOfDisk, "short"}});
      }
      return !coordinator.alive();
    });
    expect_saved_to_the_end(schedule, coordinator);
    EXPECT_EQ(checkpoints_given_up(coordinator), 0U);
    put_off += std::ranges::any_of(coordinator.warnings, [](const auto& text) { return text.ends_with("a while"); });
  });
  EXPECT_GT(put_off, kSchedules / 4);
}

TEST(RoomSchedules, EitherOfTwoHostsGoesOnIfTheOtherHasNoRoomForRecords) {
  uint64_t alone = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    if (schedule.hosts.all.size() > 2) {
      return;
    }
    schedule.run_for(schedule.up_to(600ms));
    const HostId small = schedule.any_host();
    schedule.hosts.all[1 - small].capacity = 100 * kPackBytes;
    schedule.hosts.all[small].capacity = schedule.hosts.used_bytes(small) + kVotesDiskReserve;
    Coordinator& coordinator = schedule.coordinators.back();
    const Verdict verdict = schedule.finish(coordinator);
    ASSERT_EQ(verdict.kind, Verdict::Kind::kEnded) << verdict.reason;
    alone += small == 0 && !coordinator.leader.driver()->team().members.contains(0) ? 1 : 0;
  });
  EXPECT_GT(alone, kSchedules / 50);
}

TEST(RoomSchedules, AStormOnCrowdedDisksCanBeResumedOnceThereIsRoom) {
  uint64_t refusals = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    crowd(schedule, [&](HostId) { return schedule.random().below(4); });
    schedule.network.wild = seed % 2 == 0;
    schedule.storm(Fault::kWipe);
    schedule.heal();
    for (Hosts::Host& host : schedule.hosts.all) {
      host.capacity += 1000 * kPackBytes;
    }
    expect_saved_to_the_end(schedule, schedule.add_coordinator());
    refusals += schedule.hosts.refusals;
  });
  EXPECT_GT(refusals, kSchedules / 16);
}

}  // namespace
}  // namespace simclock::cluster::model
