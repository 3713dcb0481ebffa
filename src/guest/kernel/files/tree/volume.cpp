#include "guest/kernel/files/tree/volume.h"

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/disk/disk.h"

namespace simclock::kernel {

Volume::Volume(Kernel& kernel)
    : kernel_(kernel),
      scratch_(kernel.id()),
      disk_(std::make_unique<Disk>(kernel)),
      write_back_(kernel.timers(), *this) {
  foresee_power_losses();
  const Duration time = host_file_time();
  const NodeInfo info{*this, Mount::kDisk, next_inode_number(), {S_IFDIR | 0755, 0, 0, time, time, time}, true};
  root_ = std::make_shared<HostDirectory>(info, HostPath::root());
  root_->count_link(1);
}

Volume::~Volume() { root_->clear(); }

uint32_t Volume::user() const { return kernel_.spec().root ? 0 : 1000; }

NodeInfo Volume::new_node(Mount mount, uint32_t mode, uint32_t uid, uint32_t gid) {
  const Duration now = kernel_.realtime();
  return {*this, mount, next_inode_number(), {mode, uid, gid, now, now, now}};
}

std::shared_ptr<RegularFile> Volume::new_memory_file(std::string_view name, uint32_t uid, uint32_t gid) {
  auto file = std::make_shared<RegularFile>(new_node(Mount::kSharedMemory, S_IFREG | 0777, uid, gid));
  file->place(root_, name);
  return file;
}

void Volume::drop_unused_nodes_if_many() {
  if (loaded_nodes_ >= drop_after_) {
    loaded_nodes_ = 0;
    drop_after_ = kLoadsBetweenDrops + root_->drop_unused();  // So that the walk costs each load a constant.
  }
}

void Volume::finish_sync_of_all() {
  journal_.commit();
  // A file that is mapped for writing puts itself back on the list.
  FileList synced = std::move(unsynced_);
  while (!synced.empty()) {
    synced.front().finish_sync();
  }
}

void Volume::foresee_power_losses() {
  for (const scenario::GuestEvent& event : kernel_.spec().events) {
    if (event.kind == scenario::GuestEvent::Kind::kKill) {
      last_power_loss_ = event.at;
    }
  }
}

bool Volume::will_lose_power() const { return kernel_.now() <= last_power_loss_; }

void Volume::note_unsynced(RegularFile& file) {
  unsynced_.push_back(file);
  schedule_write_back();
}

void Volume::schedule_write_back() {
  if (will_lose_power() && write_back_.deadline() == kNever && disk_->settings().writeback != kForever) {
    write_back_.set(kernel_.now() + disk_->settings().writeback);
  }
}

void Volume::lose_unsynced_changes() {
  write_back_.cancel();
  journal_.roll_back();
  while (!unsynced_.empty()) {
    unsynced_.front().lose_unsynced_changes();
  }
  disk_->lose_power();
}

}  // namespace simclock::kernel
