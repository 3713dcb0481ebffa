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

}  // namespace
}  // namespace simclock::cluster::model
