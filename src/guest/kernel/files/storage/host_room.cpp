#include "guest/kernel/files/storage/host_room.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/disk_reserve.h"
#include "blocks/store.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kMiB = 1 << 20;

std::vector<uint64_t> bytes_of_each_guest() {
  const guest::World& world = guest::world();
  std::vector<uint64_t> taken;
  for (GuestId guest = 0; guest < world.scenario().guests.size(); ++guest) {
    taken.push_back(bytes_taken_by(world.scratch_folder_of(guest)) + blocks::host_store().bytes_owned_by(guest));
  }
  return taken;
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

}  // namespace simclock::kernel
