#include "guest/kernel/files/tree/drive.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/tree/pending_sync.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// Linux takes a file's times from a clock that moves this seldom, and journals them only if they differ.
constexpr Duration kTick = 1ms;

}  // namespace

Drive::Drive(Volume& volume, uint8_t number, devices::DiskFaultWatch& faults)
    : volume_(volume),
      kernel_(volume.kernel()),
      disk_(kernel_, number, volume.file_memory(), faults),
      write_back_(*this) {
  disk_.on_loss_of_failed = [this](Pages pages) {
    for (RegularFile& file : unsynced_) {
      file.lose_failed_pages(pages);
    }
  };
}

bool Drive::is_raw() const { return disk_.number() > 0 && kernel_.spec().disks[disk_.number() - 1].is_raw; }

bool Drive::is_rotational() const { return kernel_.spec().disk_numbered(disk_.number()).seek > 0ns; }

std::string Drive::device_name() const {
  return disk_.number() == 0 ? "vda" : kernel_.spec().disks[disk_.number() - 1].device;
}

void Drive::change(const scenario::Disk& settings) {
  disk_.change(settings);
  write_back_.schedule();
}

Journal& Drive::journal() {
  journal_.end_transaction_if_old(kernel_.monotonic());
  return journal_;
}

void Drive::note_change(Node& node, Node::Change change) {
  if (is_raw()) {
    return write_back_.note_change();
  }
  journal().note_attributes(node);
  journal_.note_change(kernel_.monotonic());
  unasked_commits_.note_change(journal_.running());
  write_back_.note_change();
  if (change == Node::Change::kAny && guest::may_files_be_checked()) {
    while (!authors_in_journal_.empty() && journal_.has_committed(authors_in_journal_.begin()->first)) {
      authors_in_journal_.erase(authors_in_journal_.begin());
    }
    note_author({&authors_in_journal_[journal_.running()]});
  }
  const Instant now = kernel_.now();
  if (change == Node::Change::kOnlyTimes &&
      now.time_since_epoch() / kTick == node.changed_at.time_since_epoch() / kTick) {
    return;
  }
  // Until then it stays in that commit, so that other threads wait too.
  if (!disk_.holds_caller_for_journal(node.changed_at)) {
    node.changed_at = now;
  }
}

std::unique_ptr<PendingSync> Drive::begin_sync(Node& node, bool only_data, uint64_t offset, uint64_t length,
                                               DiskWork& work) {
  auto sync = std::make_unique<PendingSync>(*this);
  work.disk = disk_.number();
  auto* file = dynamic_cast<RegularFile*>(&node);
  // A folder's sync is only a commit, and ext4 makes no empty one. But it must save the pages that were written early.
  if (file == nullptr && !journal_.has_entries() && ordered_.empty()) {
    return sync;
  }
  work.flush = true;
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

std::unique_ptr<PendingSync> Drive::begin_sync_of_all(DiskWork& work) {
  auto sync = std::make_unique<PendingSync>(*this);
  for (RegularFile& file : unsynced_) {
    sync->cover(file);
  }
  cover_the_rest(*sync, journal().running(), work);
  work = disk_.sync_of_all();
  work.has_journal_entries = journal_.has_entries();
  return sync;
}

std::unique_ptr<PendingSync> Drive::begin_commit(DiskWork& work) {
  auto sync = std::make_unique<PendingSync>(*this);
  work = {.flush = true, .disk = disk_.number()};
  cover_the_rest(*sync, journal().running(), work);
  return sync;
}

void Drive::cover_the_rest(PendingSync& sync, Transaction needed, DiskWork& work) {
  for (OrderedData& data : ordered_) {
    data.gather_direct_writes();
  }
  if (needed == journal().running()) {
    journal_.end_transaction();
    unasked_commits_.note_commit();
  }
  work.commits = !journal_.has_committed(needed) || journal_.is_overdue(kernel_.monotonic());
  if (work.commits) {
    work.has_journal_entries = journal_.has_entries();
    sync.cover_journal();
  }
  for (OrderedData& data : ordered_) {
    sync.cover_early_writes(data, work);
  }
}

std::optional<Duration> Drive::oldest_unsynced_bytes() const {
  std::optional<Duration> oldest;
  for (const RegularFile& file : unsynced_) {
    // Whether a deleted file is still here depends on the kills to come.
    if (const auto since = file.unsynced_since(); since && !file.is_gone()) {
      oldest = std::min(oldest.value_or(Duration::max()), *since);
    }
  }
  return oldest;
}

bool Drive::may_lose_bytes() const {
  return volume_.will_lose_power() || disk_.settings().failed_sync == scenario::Disk::FailedSync::kClean;
}

void Drive::note_author(std::initializer_list<guest::Authors*> lists) {
  if (!kernel_.scheduler().idle() && guest::may_files_be_checked()) {
    const uint32_t process = kernel_.scheduler().current().process().origin;
    for (guest::Authors* authors : lists) {
      authors->add(process, kernel_.now());
    }
    authors_.add(process, kernel_.now());
  }
}

void Drive::note_loss(guest::Authors& authors) const {
  kernel_.processes().init->on_changes_lost(std::exchange(authors, {}));
}

void Drive::lose_unsynced_changes() {
  write_back_.lose_power();
  unasked_commits_.lose_power();
  std::optional<guest::Tear> tear;
  if (disk_.settings().crash == scenario::Disk::Crash::kTorn) {
    tear.emplace(guest::world().scenario().fault_seed, disk_.label(), kernel_.now());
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
  for (auto& [transaction, authors] : std::exchange(authors_in_journal_, {})) {
    journal_.has_committed(transaction) ? void() : note_loss(authors);
  }
  journal_.roll_back();
  while (!unsynced_.empty()) {
    unsynced_.front().lose_unsynced_changes(tear);
  }
  while (!ordered_.empty()) {
    ordered_.front().lose_power();
  }
  disk_.lose_power();
}

}  // namespace simclock::kernel
