#pragma once

// What the fake workers run. In each interval a guest sends a packet, whose fate is recorded in the next, and prints a
// link of a chain. In a run that does not repeat, each try gives another link, so a mix of two histories shows.

#include <map>
#include <set>
#include <string>

#include "engine/host_engine.h"
#include "records/format/interval.h"
#include "records/recorder.h"
#include "schedules/toy_files.h"
#include "schedules/world/world.h"

namespace simclock::schedules {

// What a test can do to the workers of one machine.
struct WorkerFaults {
  std::optional<engine::Broken> breakdown;  // Of the next that run.
  WallTime stopped_at;                      // Those that began before this never run again.
  Duration stall_after{};                   // Each set of workers stands still once, so long after it began.
  Duration stall_for{};
};

struct ToyGuests {
  // What a guest needs of one checkpoint.
  struct Image {
    uint64_t link = 0;
    std::set<engine::PackId> packs;
    ToyFileImage file;
  };
  struct Segment {
    std::vector<GuestId> guests;
    std::string bytes;
  };

  [[nodiscard]] scenario::Scenario scenario() const;
  [[nodiscard]] Instant end() const { return records::start_of(intervals); }
  [[nodiscard]] uint64_t packets() const { return count * (intervals - 1); }
  // Returns the next link.
  uint64_t record(records::Recorder& recorder, uint32_t local, GuestId guest, int64_t interval, uint64_t link) const;
  // How many intervals a guest's output covers. Fails the test unless it is one chain.
  [[nodiscard]] int64_t check_output(GuestId guest, const std::string& output) const;

  GuestId count = 6;
  int64_t intervals = 20;
  bool repeat = true;
  size_t routers_in_a_ring = 0;       // Without any, every host's guests are near every other's.
  Duration time_for_interval = 60ms;  // At most.
  Instant gate = kNever;              // No worker passes it.
  bool has_large_file = false;        // Which is sent apart from the setup.
  size_t large_file_bytes = 300'000;
  bool have_files = false;  // See ToyFiles.
  uint64_t pack_bytes = 100;
  uint64_t image_bytes = 0;  // That each guest is said to have. Large ones are copied ahead of a move.
  double chance_that_a_replay_differs = 0.05;
  double chance_that_traffic_was_not_kept = 0.02;
  std::map<const Machine*, WorkerFaults> faults;

  // What the test knows and the product does not. A checkpoint goes by its folder's last name.
  std::multimap<int64_t, Segment> segments;  // By their interval.
  std::map<std::string, std::map<GuestId, Image>> checkpoints;
  std::map<std::string, uint64_t> piece_checksums;  // By the last two names of their paths.
  std::map<const Process*, uint32_t> engines;       // That are running.
  uint64_t guests_kept = 0;                         // In their workers, from one plan to the next.
  uint64_t restores = 0;
  uint64_t files_restored = 0;
  uint64_t intervals_run = 0;  // Summed over guests.
};

ToyGuests& toy_guests();

}  // namespace simclock::schedules
