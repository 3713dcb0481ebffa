// Seeded schedules of cuts, of what arrives after they heal, and of faults that never cease.

#include "unit/cluster/schedule.h"

namespace simclock::cluster::model {
namespace {

using testing::StartsWith;

void cut_off(Coordinator& coordinator, HostId first, HostId end) {
  for (HostId host = first; host < end; ++host) {
    coordinator.unreachable.insert(host);
  }
}

TEST(Schedules, ACoordinatorsOwnLateOrdersDeafenNoHost) {
  uint64_t late = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.network.delivers_late = true;
    schedule.run_for(schedule.up_to(300ms));
    Coordinator& coordinator = schedule.coordinators.back();
    cut_off(coordinator, 0, schedule.hosts.all.size());
    schedule.run_until([&] { return !coordinator.alive() || !coordinator.leader.longest_silent(); });
    coordinator.unreachable.clear();
    const WallTime healed = schedule.timeline.now;
    expect_saved_to_the_end(schedule, coordinator);
    EXPECT_LT(schedule.timeline.now - healed, 20s);
    late += schedule.network.late_orders;
  });
  EXPECT_GT(late, kSchedules);
}

TEST(Schedules, ADeadCoordinatorsLateOrdersDoNotEndItsSuccessor) {
  uint64_t late = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.network.delivers_late = true;
    schedule.run_for(schedule.up_to(300ms));
    Coordinator& first = schedule.coordinators.back();
    cut_off(first, 0, schedule.hosts.all.size());
    schedule.run_for(900ms + schedule.up_to(400ms));
    first.kill();
    expect_saved_to_the_end(schedule, schedule.add_coordinator());
    late += schedule.network.late_orders;
  });
  EXPECT_GT(late, kSchedules);
}

TEST(Schedules, AnyStormWithLateOrdersCanBeResumed) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2);
    schedule.network.delivers_late = true;
    schedule.storm(Fault::kWipe);
    schedule.heal();
    expect_saved_to_the_end(schedule, schedule.add_coordinator());
  });
}

// The first coordinator may have proposed to go on without a host while its last ledger was still uncommitted.
TEST(Schedules, AHostThatWasCutOffWithItsCoordinatorHoldsNoOtherHistory) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.run_for(schedule.up_to(500ms));
    Coordinator& first = schedule.coordinators.back();
    cut_off(first, 1, schedule.hosts.all.size());
    schedule.run_for(1500ms);
    first.kill();
    Coordinator& second = schedule.add_coordinator();
    second.unreachable.insert(0);
    schedule.run_until(
        [&] { return !second.alive() || (second.leader.driver() && second.leader.driver()->has_committed()); });
    second.unreachable.clear();
    expect_saved_to_the_end(schedule, second);
  });
}

TEST(Schedules, AHostMayLoseOnePeerBeforeItCrashes) {
  uint64_t left_out = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 3);
    Coordinator& coordinator = schedule.coordinators.back();
    const HostId failing = schedule.any_host();
    schedule.hosts.cuts.insert(std::minmax<HostId>(failing, (failing + 1) % schedule.hosts.all.size()));
    schedule.run_for(schedule.up_to(1500ms));
    const EpochDriver* driver = coordinator.leader.driver();
    left_out += driver != nullptr && driver->team().members.size() < schedule.hosts.all.size() ? 1 : 0;
    schedule.crash(failing);
    expect_saved_to_the_end(schedule, coordinator);
  });
  EXPECT_GT(left_out, kSchedules / 8);
}

TEST(Schedules, ALoneMemberLeavesTheOtherHostItsOldLedger) {
  uint64_t alone = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    if (schedule.hosts.all.size() == 2) {
      schedule.hosts.cuts.emplace(0, 1);
      EXPECT_EQ(schedule.finish(schedule.coordinators.back()).kind, Verdict::Kind::kEnded);
      EXPECT_FALSE(schedule.hosts.all[1].disk.vote.accepted.value_or(History{}).ledger.outcome);
      ++alone;
    }
  });
  EXPECT_GT(alone, 0U);
}

constexpr uint64_t kSplits = 40;

// The coordinator reaches both sides.
void split_before(Schedule& schedule, HostId first_of_far_side) {
  for (HostId one = 0; one < first_of_far_side; ++one) {
    for (HostId other = first_of_far_side; other < schedule.hosts.all.size(); ++other) {
      schedule.hosts.cuts.emplace(one, other);
    }
  }
}

TEST(Schedules, AnEvenSplitOfManyHostsLeavesOneSideToGoOn) {
  for (uint64_t seed = 0; seed < kSplits; ++seed) {
    Schedule schedule(seed, 16);
    schedule.run_for(schedule.up_to(1s));
    split_before(schedule, schedule.hosts.all.size() / 2);
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
  }
}

// As when each epoch must restore large guests first.
TEST(Schedules, ARackIsLeftOutThoughEachCutTakesLongerToFindThanOneIsBelieved) {
  constexpr HostId kRack = 3;
  for (uint64_t seed = 0; seed < kSplits; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 6);
    schedule.hosts.time_to_find_peer_lost = 13s;
    schedule.run_for(schedule.up_to(500ms));
    split_before(schedule, kRack);
    Coordinator& coordinator = schedule.coordinators.back();
    expect_saved_to_the_end(schedule, coordinator);
    // No pair is tried twice.
    EXPECT_LE(coordinator.leader.epoch().number, 1 + schedule.hosts.cuts.size());
  }
}

TEST(Schedules, DisksThatAreRolledBackUnderALiveCoordinatorHangNothing) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.may_fork = true;
    schedule.run_for(schedule.up_to(500ms));
    const std::vector<Hosts::Host> backup = schedule.hosts.all;
    schedule.run_for(schedule.up_to(1s));
    for (HostId host = 0; host < backup.size(); ++host) {
      if (schedule.random().chance(0.6)) {
        schedule.crash(host);
        schedule.timeline.after(schedule.up_to(900ms), [&victim = schedule.hosts.all[host], disk = backup[host].disk] {
          victim.disk = disk;
          victim.up = true;
        });
      }
    }
    const Verdict verdict = schedule.finish(schedule.coordinators.back());
    EXPECT_THAT(verdict.reason, testing::ContainsRegex("^$|^no majority|^both copies|^the run has two histories"));
  });
}

TEST(Schedules, AFaultThatEachHostReportsInTurnEndsTheRun) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Schedule schedule(seed, 40);
    Coordinator& coordinator = schedule.coordinators.back();
    schedule.run_until([&] { return schedule.audit.saved_until() > kStart; });
    const uint32_t before = coordinator.leader.epoch().number;
    while (coordinator.alive() && coordinator.leader.epoch().number < before + 100) {
      for (Hosts::Host& host : schedule.hosts.all) {
        if (host.work) {
          host.work->stopped_since = schedule.timeline.now;
        }
      }
      if (const EpochDriver* driver = coordinator.leader.driver(); driver != nullptr && driver->repaired()) {
        schedule.hosts.report(*driver->team().runners.begin(), Trouble::Kind::kDisk);
      }
      schedule.run_for(10ms);
    }
    EXPECT_THAT(coordinator.leader.verdict().value_or(Verdict{}).reason, StartsWith("hosts keep failing")) << seed;
  }
}

TEST(Schedules, HostsThatAnswerButNeverVoteAreNotAwaitedForEver) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Schedule schedule(seed, 5);
    for (const HostId host : {1, 2}) {
      schedule.hosts.all[host].disk_hangs = true;
      schedule.hosts.all[host].notices_hang = false;
    }
    EXPECT_NE(schedule.finish(schedule.coordinators.back()).reason, "it hangs") << seed;
  }
}

}  // namespace
}  // namespace simclock::cluster::model
