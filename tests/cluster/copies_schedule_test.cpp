// Two copies are counted from what hosts say that they have read, whatever they were told to keep.

#include "cluster/schedule.h"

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
