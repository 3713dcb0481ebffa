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
    Command& run = schedule.run();
    schedule.run_until([&] { return schedule.ledger().checkpoint.at >= records::start_of(15); });
    for (Machine* host : schedule.hosts) {
      const std::string leftover = Audit::run_folder() + "/" + kCheckpointsFolder + "/0-leftover";
      host->disk.put(leftover, "");
      host->disk.find(leftover)->time_to_remove = 1min;
    }
    schedule.run_until([&] { return schedule.ledger().checkpoint.at == schedule.guests.gate; });
    schedule.run_for(1s);
    const CheckpointManifest manifest = schedule.audit.proposal().manifest;
    Hosts clerks;
    // Copies go to hosts without guests, so these must all be no clerks.
    for (HostId host = 0; host < hosts; ++host) {
      if (!schedule.has_workers(host) && Audit::vote_of(*schedule.hosts[host]).ledger().checkpoint == manifest.id) {
        clerks.insert(host);
      }
    }
    for (const HostId clerk : clerks) {
      schedule.wipe(clerk);
      repairs += 1;
      schedule.run_for(1s);
    }
    std::set<std::string> repaired;
    for (int step = 0; step < 700; ++step) {
      schedule.run_for(100ms);
      for (const StoredFile& piece : manifest.pieces) {
        const auto has_it = [&](Machine* host) {
          return host->disk.find(Audit::run_folder() + "/" + piece.name) != nullptr;
        };
        if (std::ranges::count_if(schedule.hosts, has_it) >= 2) {
          repaired.insert(piece.name);
        } else {
          ASSERT_FALSE(repaired.contains(piece.name)) << piece.name << " has lost a copy at step " << step;
        }
      }
    }
    EXPECT_EQ(repaired.size(), manifest.pieces.size());
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(run);
  });
  repairs.expect_at_least(2);
}

}  // namespace
}  // namespace simclock::schedules
