// Two copies are counted from what hosts say that they have read, whatever they were told to keep.

#include "unit/cluster/schedule.h"

namespace simclock::cluster::model {
namespace {

TEST(CopySchedules, ARunEndsWithTwoSoundCopiesThoughAHostForgetsWhatItKeeps) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 3);
    schedule.inflict(Fault::kWorkerDies, schedule.any_host());
    schedule.run_for(schedule.up_to(800ms));
    Hosts::Host& host = schedule.hosts.all[schedule.any_host()];
    if (host.work) {
      for (const std::string& name : std::exchange(host.work->copies, {})) {
        if (name.starts_with(kLogsFolder)) {
          host.disk.damaged.insert(name);
        }
      }
    }
    Coordinator& coordinator = schedule.coordinators.back();
    expect_saved_to_the_end(schedule, coordinator);
    for (const StoredFile& log : coordinator.leader.driver()->proposal().ledger.logs()) {
      const auto has_it = [&](HostId each) { return schedule.hosts.has(each, log); };
      EXPECT_GE(std::ranges::count_if(coordinator.leader.driver()->team().members, has_it), 2) << log.name;
    }
  });
}

// With `folder_too`, nothing is left of it.
void lose_a_log_everywhere(Schedule& schedule, const std::string& log, bool folder_too) {
  for (Hosts::Host& host : schedule.hosts.all) {
    if (schedule.random().chance(0.5)) {
      host.disk.files.erase(log);
    } else {
      host.disk.damaged.insert(log);
    }
  }
  if (folder_too) {
    schedule.hosts.folder.damaged.insert(log);
  }
}

TEST(CopySchedules, ALogThatNoHostHasComesBackFromTheResultsFolderOrIsNamed) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2);
    schedule.run_until([&] { return schedule.audit.saved_until() > kStart; });
    const StoredFile log = schedule.hosts.all[0].disk.vote.accepted.value_or(History{}).ledger.logs().at(0);
    const bool is_resumed = seed % 2 == 0;
    const bool folder_too = seed % 3 == 0;
    if (is_resumed) {
      schedule.heal();
    } else {
      for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
        schedule.inflict(Fault::kWorkerDies, host);
      }
      // Until then a host may still add to the log, which in the model makes it whole.
      const auto has_stopped = [](const Hosts::Host& host) { return host.disk.vote.promised.number > 1; };
      schedule.run_until([&] { return std::ranges::all_of(schedule.hosts.all, has_stopped); });
    }
    lose_a_log_everywhere(schedule, log.name, folder_too);
    Coordinator& coordinator = is_resumed ? schedule.add_coordinator() : schedule.coordinators.back();
    if (folder_too) {
      EXPECT_EQ(schedule.finish(coordinator).reason.rfind(describe_lost_file(log.name), 0), 0U);
      return;
    }
    expect_saved_to_the_end(schedule, coordinator);
    const auto has_it = [&](HostId each) { return schedule.hosts.has(each, log); };
    EXPECT_GE(std::ranges::count_if(coordinator.leader.driver()->team().members, has_it), 2);
    EXPECT_EQ(coordinator.leader.driver()->count_copies().value_or(CopyCount{}).hosts, 2U);
  });
}

// Until it has something saved, and no fault is under way.
Coordinator& settled(Schedule& schedule) {
  schedule.run_until([&] { return schedule.audit.saved_until() > kStart; });
  return schedule.coordinators.back();
}

void report_spoilt(Coordinator& coordinator, HostId host, const std::string& log) {
  coordinator.leader.on_notice(
      host, {coordinator.leader.epoch(), Trouble{Trouble::Kind::kSpoiltLog, describe_spoilt_copy(log)}});
}

// They are left alone for longer than the schedules' host timeout.
TEST(CopySchedules, HostsThatAllReportASpoiltLogAtOnceAreAwaitedAndRefilled) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2);
    Coordinator& coordinator = settled(schedule);
    const StoredFile log = coordinator.leader.driver()->proposal().ledger.logs().at(0);
    for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
      report_spoilt(coordinator, host, log.name);
    }
    schedule.run_for(500ms);
    lose_a_log_everywhere(schedule, log.name, false);
    EXPECT_EQ(coordinator.leader.count_copies().value_or(CopyCount{}).hosts, 1U);
    expect_saved_to_the_end(schedule, coordinator);
    EXPECT_EQ(coordinator.leader.count_copies().value_or(CopyCount{}).hosts, 2U);
  });
}

TEST(CopySchedules, ARunThatFailsWithASpoiltLogUnrepairedCountsOneCopy) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 2);
    Coordinator& coordinator = settled(schedule);
    const WallTime struck = schedule.timeline.now;
    const StoredFile log = coordinator.leader.driver()->proposal().ledger.logs().at(0);
    for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
      report_spoilt(coordinator, host, log.name);
      schedule.hosts.all[host].disk_full = true;
    }
    EXPECT_THAT(schedule.finish(coordinator).reason, testing::StartsWith("no majority"));
    EXPECT_LT(schedule.timeline.now - struck, 5s);
    EXPECT_EQ(coordinator.leader.count_copies().value_or(CopyCount{}).hosts, 1U);
  });
}

// The most hosts in a row, round the list, that have no copy of the file.
size_t longest_gap(const Schedule& schedule, const StoredFile& file) {
  const size_t hosts = schedule.hosts.all.size();
  size_t longest = 0;
  for (size_t step = 0, gap = 0; step < 2 * hosts; ++step) {
    gap = schedule.hosts.all[step % hosts].up && schedule.hosts.has(step % hosts, file) ? 0 : gap + 1;
    longest = std::max(longest, gap);
  }
  return longest;
}

TEST(CopySchedules, NoThirdOfTheListHoldsEveryCopyAfterAnyRepairs) {
  uint64_t packs = 0;
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 9);
    const Coordinator& coordinator = schedule.coordinators.back();
    const size_t hosts = schedule.hosts.all.size();
    for (const Fault fault : {Fault::kCrash, Fault::kWorkerDies, Fault::kRestart}) {
      schedule.run_for(schedule.up_to(500ms));
      schedule.inflict(fault, schedule.any_host());
      schedule.run_for(1s);
      schedule.run_until([&] {
        return !coordinator.alive() ||
               (coordinator.leader.driver() != nullptr && coordinator.leader.driver()->repaired());
      });
      const History history = coordinator.alive() ? coordinator.leader.driver()->proposal() : History{};
      for (const StoredFile& file : history.files()) {
        EXPECT_LT(longest_gap(schedule, file), hosts - (hosts + 2) / 3) << file.name;
      }
      packs += history.manifest.pieces.size();
    }
  }
  EXPECT_GT(packs, 1000U);
}

}  // namespace
}  // namespace simclock::cluster::model
