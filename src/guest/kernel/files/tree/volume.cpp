#include "guest/kernel/files/tree/volume.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/machine/machine.h"
#include "guest/world.h"

namespace simclock::kernel {

Volume::Volume(Kernel& kernel)
    : kernel_(kernel),
      scratch_(kernel.id(), kernel.spec().memory_bytes,
               {.close =
                    [&kernel](std::optional<Pages> blocks) {
                      kernel.machine().watch_loads_again(
                          blocks ? std::optional(machine::Range{blocks->first, blocks->end}) : std::nullopt);
                    },
                .count_processes = [&kernel] { return kernel.machine().count_spaces(); }}),
      file_memory_(kernel),
      disk_faults_(kernel.spec(), [&kernel](std::string_view text) { kernel.outbox().add_note(kernel.now(), text); }),
      corruption_notes_([&kernel](std::string_view text) { kernel.outbox().add_note(kernel.now(), text); }) {
  foresee_power_losses();
  for (size_t number = 0; number < kernel.spec().disk_count(); ++number) {
    drives_.push_back(std::make_unique<Drive>(*this, number, disk_faults_));
  }
  const Duration time = host_file_time();
  const NodeInfo info{*this, Mount::kDisk, next_inode_number(), {S_IFDIR | 0755, 0, 0, time, time, time}, !has_image()};
  root_ = std::make_shared<HostDirectory>(info, HostPath::root_of(kernel.id()));
  root_->count_link(1);
}

Volume::~Volume() { root_->clear(); }

void Volume::clear_root() {
  root_->clear();
  nodes_with_links_.clear();
}

uint32_t Volume::user() const { return kernel_.spec().user.uid; }

uint32_t Volume::group() const { return kernel_.spec().user.gid; }

bool Volume::has_image() const { return !kernel_.spec().image.empty(); }

NodeInfo Volume::new_node(Mount mount, uint32_t mode, uint32_t uid, uint32_t gid) {
  const Duration now = kernel_.realtime();
  return {*this, mount, next_inode_number(), {mode, uid, gid, now, now, now}};
}

std::shared_ptr<RegularFile> Volume::new_memory_file(std::string_view name, uint32_t uid, uint32_t gid) {
  auto file = std::make_shared<RegularFile>(new_node(Mount::kSharedMemory, S_IFREG | 0777, uid, gid));
  file->place(root_, name);
  file->takes_room = false;
  return file;
}

void Volume::drop_unused_nodes_if_many() {
  if (loaded_nodes_ >= drop_after_) {
    loaded_nodes_ = 0;
    drop_after_ = kLoadsBetweenDrops + root_->drop_unused();  // So that the walk costs each load a constant.
  }
}

// As on Linux, each may take half of the memory, unless it is given a size.
MemoryRoom& Volume::memory_room(Mount mount) {
  const uint64_t given = mount < Mount::kFirstOfScenario ? 0 : kernel_.spec().mounts[index_in_scenario(mount)].size;
  const uint64_t pages =
      given > 0 ? (given - 1) / Pages::kBytesEach + 1 : total_memory(kernel_) / 2 / Pages::kBytesEach;
  return memory_rooms_.try_emplace(mount, MemoryRoom{pages}).first->second;
}

uint64_t Volume::pages_in_memory_rooms() const {
  uint64_t pages = room_of_no_mount_.used;
  for (const auto& [mount, room] : memory_rooms_) {
    pages += room.used;
  }
  return pages;
}

void Volume::foresee_power_losses() {
  last_power_loss_ = guest::world().scenario().may_branch ? kNever : Instant::min();
  for (const scenario::GuestEvent& event : kernel_.spec().events) {
    if (event.kind == scenario::GuestEvent::Kind::kKill) {
      last_power_loss_ = std::max(last_power_loss_, event.at);
    }
  }
}

bool Volume::will_lose_power() const { return kernel_.now() <= last_power_loss_; }

void Volume::lose_unsynced_changes() {
  for (const auto& each : drives_) {
    each->lose_unsynced_changes();
  }
}

void Volume::follow_settings(const scenario::GuestEvent& event, const scenario::GuestSettings& settings) {
  disk_faults_.follow(event, settings);
  for (size_t number = 0; number < drives_.size(); ++number) {
    drives_[number]->change(settings.disk_numbered(number));
  }
}

}  // namespace simclock::kernel
