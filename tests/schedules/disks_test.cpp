// Disks that are slow, crowded, rotten or rolled back.

#include "cluster/protocol/election.h"
#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

using testing::ContainsRegex;

void expect_two_copies_of_each_log(Schedule& schedule) {
  for (const StoredFile& log : schedule.ledger().logs()) {
    EXPECT_GE(schedule.audit.holders_of(log).size(), 2U) << log.name;
  }
}

Command& run_until_some_is_saved(Schedule& schedule) {
  Command& run = schedule.run();
  schedule.run_until([&] { return schedule.audit.saved_until() > kStart; });
  return run;
}

TEST(Disks, ARunEndsWithTwoSoundCopiesOfLogsThatRottedOrWentUnseen) {
  for_each_seed(60, [](uint64_t seed) {
    Schedule schedule(3);
    Command& run = schedule.run();
    schedule.run_up_to(200ms);
    if (seed % 2 == 0) {
      schedule.inflict(Fault::kWorkerDies, schedule.any_host());
      schedule.run_up_to(300ms);
    }
    seed % 3 == 0 ? schedule.remove(schedule.any_host(), kLogsFolder) : schedule.rot(schedule.any_host(), kLogsFolder);
    schedule.expect_saved_to_the_end(run);
    expect_two_copies_of_each_log(schedule);
  });
}

// Checkpoints and final files are second names for what workers wrote there.
TEST(Disks, RotInScratchIsFoundBeforeItsFileCountsAsACopy) {
  Tally struck;
  for_each_seed(16, [&](uint64_t seed) {
    Schedule schedule(3);
    schedule.guests.have_files = true;
    schedule.guests.intervals = 20;
    schedule.settings.checkpoint_every = 1ms + schedule.up_to(100ms);
    Command& run = run_until_some_is_saved(schedule);
    const HostId host = schedule.any_host();
    Disk& disk = schedule.hosts[host]->disk;
    // A pack of blocks or a catalog, before it has its second name or after.
    const auto is_aim = [&](const auto& file) {
      return file.first.find(seed % 2 == 0 ? "/blocks-" : "/catalog-") != std::string::npos &&
             !file.second->bytes.empty() && file.second->names == 1 + seed / 2 % 2;
    };
    const auto has_aim = [&] {
      return std::ranges::any_of(disk.files_under(Audit::run_folder() + "/scratch"), is_aim);
    };
    while (!has_aim() && schedule.world.scheduler.wait(&disk.writes, schedule.world.scheduler.now + 2s)) {
    }
    struck += has_aim() ? 1 : 0;
    schedule.rot(host, "scratch/");
    schedule.expect_saved_to_the_end(run);
  });
  struck.expect_at_least(12);
}

TEST(Disks, LogsThatHaveRottedOnEveryHostAreMendedFromTheirParity) {
  for_each_seed(50, [](uint64_t seed) {
    Schedule schedule(2);
    run_until_some_is_saved(schedule);
    schedule.run_up_to(300ms);
    schedule.heal();
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      schedule.rot(host, kLogsFolder);
    }
    if (seed % 2 == 0) {
      for (Machine* host : schedule.hosts) {
        host->disk.sync_all();
      }
      schedule.resume();
      schedule.run_until_next<Obtain>();
      schedule.run_up_to(20ms);
      schedule.cut_all_power();
      schedule.heal();
    }
    schedule.expect_saved_to_the_end(schedule.resume());
    expect_two_copies_of_each_log(schedule);
  });
}

TEST(Disks, ALogThatNoHostHasComesBackFromTheResultsFolderOrIsNamed) {
  for_each_seed(40, [](uint64_t seed) {
    Schedule schedule(seed % 3 == 0 ? 3 : 2);
    schedule.guests.intervals = 40;
    Command& run = run_until_some_is_saved(schedule);
    const std::string log = schedule.ledger().logs().at(0).name;
    if (seed % 3 != 0) {
      schedule.heal();
    }
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      schedule.remove(host, log);
    }
    if (seed % 3 == 2) {
      EXPECT_THAT(schedule.finish(schedule.resume()).reason, testing::HasSubstr(describe_lost_file(log)));
    } else {
      schedule.expect_saved_to_the_end(seed % 3 == 0 ? run : schedule.resume(&run.machine));
      expect_two_copies_of_each_log(schedule);
    }
  });
}

TEST(Disks, ALargeFileOfTheScenarioOutlastsItsOriginalAndAnyOneFault) {
  for_each_seed(20, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.has_large_file = true;
    Command& run = run_until_some_is_saved(schedule);
    schedule.crash(run);
    if (seed % 2 == 0) {
      for (Machine* host : schedule.hosts) {
        schedule.world.cut_power(*host);
      }
    } else {
      schedule.inflict(seed % 4 == 1 ? Fault::kWipe : Fault::kRot, schedule.any_host());
    }
    schedule.heal();
    schedule.expect_saved_to_the_end(schedule.resume());
  });
}

// Linux goes on showing the bytes, and the next sync succeeds without them.
TEST(Disks, WhatAFailedSyncLeftUnwrittenIsNeverCounted) {
  for_each_seed(40, [](uint64_t) {
    Schedule schedule(2, 2);
    Command& run = run_until_some_is_saved(schedule);
    // So that there are whole files for it to copy.
    schedule.kill_agent(1);
    schedule.run_until([&] { return schedule.ledger().shown_until > schedule.ledger().saved_until; });
    schedule.run_for(200ms);
    schedule.heal();
    const std::string copy = Audit::run_folder() + '/' + log_name(schedule.ledger().version.epoch, 0);
    Disk& disk = schedule.hosts[1]->disk;
    schedule.resume(&run.machine);
    while (!disk.find(copy) && schedule.world.scheduler.wait(&disk.writes, schedule.world.scheduler.now + 10s)) {
    }
    disk.syncs_to_fail = 1;
    schedule.run_until_next<Trouble>();
    schedule.heal();
    schedule.expect_completed(schedule.resume(&run.machine));
  });
}

TEST(Disks, AVoteThatCannotBeReadForAMomentIsNotGivenUp) {
  for_each_seed(40, [](uint64_t) {
    Schedule schedule(1, 2);
    schedule.run();
    schedule.run_up_to(500ms);
    for (int tries = 0; tries < 8; ++tries) {
      schedule.heal();
      schedule.hosts[0]->disk.failure_chance = 0.02;
      schedule.resume();
      schedule.run_for(100ms);
    }
    schedule.heal();
    schedule.expect_completed(schedule.resume());
  });
}

TEST(Disks, SlowOnesCostAFewRecoveriesAtMost) {
  for_each_seed(15, [](uint64_t seed) {
    Schedule schedule(1);
    Command& run = schedule.run();
    const Duration sync_time = 200ms + schedule.up_to(1500ms);
    const HostId victim = schedule.any_host();
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      schedule.hosts[host]->disk.added_sync_time = seed % 2 == 0 || host == victim ? sync_time : 0s;
    }
    schedule.expect_completed(run);
    EXPECT_LE(run.summary.recoveries.size(), 3U);
  });
}

TEST(Disks, CheckpointsThatDoNotFitCostNoHost) {
  Tally discards;
  for_each_seed(40, [&](uint64_t) {
    Schedule schedule(1);
    Command& run = schedule.run();
    schedule.run_up_to(500ms);
    schedule.inflict(Fault::kCheckpointsDoNotFit, schedule.any_host());
    schedule.expect_completed(run);
    for (const Summary::Recovery& recovery : run.summary.recoveries) {
      EXPECT_THAT(recovery.cause, testing::EndsWith("no room for a checkpoint"));
    }
    discards += schedule.count<Discard>();
  });
  discards.expect_at_least(10);
}

TEST(Disks, AStormOnCrowdedOnesCanBeResumedOnceThereIsRoom) {
  for_each_seed(60, [](uint64_t) {
    Schedule schedule(2);
    schedule.guests.pack_bytes = 20'000;
    schedule.run();
    schedule.run_up_to(600ms);
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      const uint64_t reserve = std::array{kDiskReserve, kLastDiskReserve, kVotesDiskReserve}[schedule.random.below(3)];
      schedule.leave_free(host, reserve + schedule.random.below(100'000));
    }
    schedule.storm(kFirstLossOfData);
    schedule.heal();
    schedule.expect_completed(schedule.resume());
  });
}

TEST(Disks, SeveralThatAreRolledBackUnderALiveCoordinatorHangNothing) {
  for_each_seed(50, [](uint64_t) {
    Schedule schedule(3);
    schedule.audit.may_fork = true;
    Command& run = schedule.run();
    schedule.run_up_to(500ms);
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      if (schedule.random.chance(0.6)) {
        schedule.inflict(Fault::kRollBack, host);
      }
    }
    EXPECT_THAT(schedule.finish(run).reason, ContainsRegex("^$|^no majority|^both copies|^the run has two histories"));
  });
}

TEST(Disks, TheResultsFoldersOwnMayFillOrFailAndResumeMendsIt) {
  Tally failures;
  for_each_seed(80, [&](uint64_t seed) {
    Schedule schedule(2, 3);
    Command& run = schedule.run();
    Disk& disk = run.machine.disk;
    schedule.run_up_to(1200ms);
    if (seed % 2 == 0) {
      disk.capacity = disk.used_bytes() + schedule.random.below(3) * Disk::kBlockBytes;
    } else {
      disk.failure_chance = 0.01;
    }
    failures += schedule.finish(run).ended ? 0 : 1;
    schedule.crash(run);
    schedule.heal();
    schedule.expect_saved_to_the_end(schedule.resume(&run.machine));
  });
  failures.expect_at_least(20);
}

}  // namespace
}  // namespace simclock::schedules
