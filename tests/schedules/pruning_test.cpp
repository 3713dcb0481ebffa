#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

// A voter that is no clerk is told to keep just the pieces that it has at the time.
TEST(Pruning, ThatComesLateTakesNothingThatARepairHasSinceBrought) {
  Tally repairs;
  for_each_seed(3, [&](uint64_t) {
    const size_t hosts = Policy{}.clerks + 9;
    Schedule schedule(hosts, hosts);
    schedule.guests.intervals = 40;
    schedule.guests.time_for_interval = 300ms;
    schedule.guests.gate = records::start_of(30);
    schedule.settings.checkpoint_every = 100ms;
    for (Machine* host : schedule.hosts) {
      const std::string leftover = Audit::run_folder() + "/" + kCheckpointsFolder + "/0";
      host->disk.put(leftover, "");
      host->disk.find(leftover)->time_to_remove = 1min;
    }
    Command& run = schedule.run();
    schedule.run_for(30s);
    const CheckpointManifest manifest = schedule.audit.proposal().manifest;
    const StoredFile oldest = std::ranges::min(manifest.pieces, {}, &StoredFile::name);
    const HostId keeper = *schedule.audit.holders_of(oldest).rbegin();
    repairs += oldest.name.starts_with(manifest.id.folder()) ? 0 : 1;
    schedule.wipe(keeper);
    schedule.run_for(20s);
    for (int step = 0; step < 300; ++step) {
      schedule.run_for(100ms);
      for (const StoredFile& piece : schedule.audit.proposal().manifest.pieces) {
        ASSERT_GE(schedule.audit.holders_of(piece).size(), 2U) << piece.name;
      }
    }
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(run);
  });
  repairs.expect_at_least(2);
}

}  // namespace
}  // namespace simclock::schedules
