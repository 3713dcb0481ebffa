#include "guest/kernel/files/storage/host_room.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/disk_reserve.h"
#include "blocks/store.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/machine/machine.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kBytesBetweenLooks = kMiB;

std::vector<uint64_t> bytes_of_each_guest() {
  const guest::World& world = guest::world();
  std::vector<uint64_t> taken;
  for (GuestId guest = 0; guest < world.scenario().guests.size(); ++guest) {
    taken.push_back(bytes_taken_by(world.scratch_folder_of(guest)) + blocks::host_store().bytes_owned_by(guest));
  }
  return taken;
}

// Returns how much more may be written before it is worth asking again.
uint64_t stop_if_guests_are_the_cause(uint64_t free_bytes) {
  const machine::Machine::WorkerScope scope;
  const std::vector<uint64_t> taken = bytes_of_each_guest();
  const uint64_t total = std::accumulate(taken.begin(), taken.end(), uint64_t{0});
  if (total > free_bytes) {
    end_worker_for_full_disk();
  }
  return (free_bytes - total) / 64;
}

}  // namespace

void end_worker_for_full_disk() {
  const guest::World& world = guest::world();
  const std::vector<uint64_t> taken = bytes_of_each_guest();
  const auto most = std::ranges::max_element(taken);
  end_worker(fmt::format("guest {} is filling its host's disk: it has {} MiB of files, and the last {} MiB are kept "
                         "for the records. Give "
                         "it a smaller `disk.size`, or use more hosts or a larger disk for {}",
                         world.scenario().guests[most - taken.begin()].name, *most / kMiB,
                         disk_space(world.folders().scratch).free_bytes / kMiB, world.folders().scratch.native()),
             WorkerExit::kGuestsFillDisk);
}

void take_host_room(uint64_t bytes) {
  // A short-lived host process may never write much, so it looks at its first write.
  static uint64_t until_next_look = 0;
  if (bytes < until_next_look) {
    until_next_look -= bytes;
    return;
  }
  until_next_look = kBytesBetweenLooks;
  const DiskSpace disk = disk_space(guest::world().folders().scratch);
  if (disk.free_bytes < kept_from_files(disk.size_bytes, DiskSpace::kNoLimit)) {
    until_next_look = std::max(until_next_look, stop_if_guests_are_the_cause(disk.free_bytes));
  }
}

}  // namespace simclock::kernel
