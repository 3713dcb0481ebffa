#include "guest/kernel/files/tree/volume.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/pending_sync.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/machine/machine.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// Linux takes a file's times from a clock that moves this seldom, and journals them only if they differ.
constexpr Duration kTick = 1ms;

}  // namespace

Volume::Volume(Kernel& kernel)
    : kernel_(kernel),
      scratch_(kernel.id(), kernel.spec().memory_bytes,
               {.close =
                    [&kernel](std::optional<Pages> blocks) {
                      kernel.machine().watch_loads_again(
                          blocks ? std::optional(machine::Range{blocks->first, blocks->end}) : std::nullopt);
                    },
                .count_processes = [&kernel] { return kernel.machine().count_spaces(); }}),
      disk_(std::make_unique<Disk>(kernel)),
      write_back_(*this) {
  foresee_power_losses();
  disk_->on_loss_of_failed = [this](Pages pages) {
    for (RegularFile& file : unsynced_) {
      file.lose_failed_pages(pages);
    }
  };
  const Duration time = host_file_time();
  const NodeInfo info{*this, Mount::kDisk, next_inode_number(), {S_IFDIR | 0755, 0, 0, time, time, time}, !has_image()};
  root_ = std::make_shared<HostDirectory>(info, HostPath::root_of(kernel.id()));
  root_->count_link(1);
}

Volume::~Volume() { root_->clear(); }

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
  uint64_t pages = 0;
  for (const auto& [mount, room] : memory_rooms_) {
    pages += room.used;
  }
  return pages;
}

Journal& Volume::journal() {
  journal_.end_transaction_if_old(kernel_.monotonic());
  return journal_;
}

void Volume::note_change(Node& node, Node::Change change) {
  journal().note_attributes(node);
  journal_.note_change(kernel_.monotonic());
  write_back_.note_change();
  const Instant now = kernel_.now();
  if (change == Node::Change::kOnlyTimes &&
      now.time_since_epoch() / kTick == node.changed_at.time_since_epoch() / kTick) {
    return;
  }
  // Until then it stays in that commit, so that other threads wait too.
  const Instant written = disk_->journal_writes().written_at(now, node.changed_at);
  if (written <= now) {
    node.changed_at = now;
  } else if (!kernel_.scheduler().idle() && kernel_.scheduler().current().step == Step::kCall) {
    Instant& held_until = kernel_.scheduler().current().call.held_until;
    held_until = std::max(held_until, written);
  }
}

std::unique_ptr<PendingSync> Volume::begin_sync(Node& node, bool only_data, uint64_t offset, uint64_t length,
                                                DiskWork& work) {
  auto sync = std::make_unique<PendingSync>(*this);
  work.flush = true;
  auto* file = dynamic_cast<RegularFile*>(&node);
  if (file != nullptr && file->ordered_data() != nullptr) {
    work.asks.file = file->pages()->all();
  }
  if (file != nullptr && file->has_unsynced_changes()) {
    sync->cover(*file, offset, length);
    work.to_write = file->pages()->touched_by(offset, length);
  }
  // As on ext4, a folder's sync always commits, and a file's only for changes of its own.
  const Transaction needed =
      file == nullptr ? journal().running() : std::max(file->layout_changed_in(), only_data ? 0 : node.changed_in);
  cover_the_rest(*sync, needed, work);
  return sync;
}

std::unique_ptr<PendingSync> Volume::begin_sync_of_all(DiskWork& work) {
  auto sync = std::make_unique<PendingSync>(*this);
  for (RegularFile& file : unsynced_) {
    sync->cover(file);
  }
  cover_the_rest(*sync, journal().running(), work);
  work = Disk::sync_of_all();
  return sync;
}

void Volume::cover_the_rest(PendingSync& sync, Transaction needed, DiskWork& work) {
  for (OrderedData& data : ordered_) {
    data.gather_direct_writes();
  }
  if (needed == journal().running()) {
    journal_.end_transaction();
  }
  work.commits = !journal_.has_committed(needed) || journal_.is_overdue(kernel_.monotonic());
  if (work.commits) {
    sync.cover_journal();
  }
  for (OrderedData& data : ordered_) {
    sync.cover_early_writes(data, work);
  }
}

std::optional<Duration> Volume::oldest_unsynced_bytes() const {
  std::optional<Duration> oldest;
  for (const RegularFile& file : unsynced_) {
    // Whether a deleted file is still here depends on the kills to come.
    if (const auto since = file.unsynced_since(); since && !file.is_gone()) {
      oldest = std::min(oldest.value_or(Duration::max()), *since);
    }
  }
  return oldest;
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

bool Volume::may_lose_bytes() const {
  return will_lose_power() || kernel_.spec().disk.failed_sync == scenario::Disk::FailedSync::kClean;
}

void Volume::lose_unsynced_changes() {
  write_back_.lose_power();
  std::optional<guest::Tear> tear;
  if (kernel_.spec().disk.crash == scenario::Disk::Crash::kTorn) {
    tear.emplace(guest::world().scenario().fault_seed, kernel_.spec().name, kernel_.now());
  }
  // A commit that is under way is kept or lost whole, as if it were one sector.
  if (tear && tear->keeps(0) && !journal_.has_committed(journal().ended().transaction)) {
    PendingSync commit(*this);
    DiskWork unused;
    commit.cover_journal();
    for (OrderedData& data : ordered_) {
      commit.cover_early_writes(data, unused);
    }
    commit.finish();
  }
  journal_.roll_back();
  while (!unsynced_.empty()) {
    unsynced_.front().lose_unsynced_changes(tear);
  }
  while (!ordered_.empty()) {
    ordered_.front().lose_power();
  }
  disk_->lose_power();
}

}  // namespace simclock::kernel
