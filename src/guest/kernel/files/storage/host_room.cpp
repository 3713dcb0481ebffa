#include "guest/kernel/files/storage/host_room.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/disk_reserve.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/machine/machine.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kBytesBetweenLooks = kMiB;

// Returns how much more may be written before it is worth asking again.
uint64_t stop_if_guests_are_the_cause(uint64_t free_bytes) {
  const machine::Machine::WorkerScope scope;
  const guest::World& world = guest::world();
  std::vector<uint64_t> taken;
  uint64_t total = 0;
  for (GuestId guest = 0; guest < world.scenario().guests.size(); ++guest) {
    total += taken.emplace_back(bytes_taken_by(world.scratch_folder_of(guest)));
  }
  if (total <= free_bytes) {
    return (free_bytes - total) / 64;
  }
  const auto most = std::ranges::max_element(taken);
  end_worker(fmt::format("guest {} is filling its host's disk: it has {} MiB of files, and the last {} MiB are kept "
                         "for the records. Give "
                         "it a smaller `disk.size`, or use more hosts or a larger disk for {}",
                         world.scenario().guests[most - taken.begin()].name, *most / kMiB, free_bytes / kMiB,
                         world.folders().scratch.native()),
             WorkerExit::kGuestsFillDisk);
}

}  // namespace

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
