#include "guest/kernel/files/tree/write_back.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/drive.h"
#include "guest/kernel/files/tree/pending_sync.h"

namespace simclock::kernel {

// A sync keeps the disk's time. The wait before it is scheduled again at every change of settings.
WriteBack::WriteBack(Drive& drive)
    : Timer(drive.kernel().timers(), time_of_disk(drive.disk().number())), drive_(drive) {}

WriteBack::~WriteBack() = default;

bool WriteBack::skip_synced_changes() {
  std::optional<Duration> oldest = drive_.oldest_unsynced_bytes();
  if (const auto uncommitted = drive_.journal().oldest_change()) {
    oldest = std::min(oldest.value_or(Duration::max()), *uncommitted);
  }
  if (oldest && oldest <= oldest_change_) {
    return false;
  }
  oldest_change_ = oldest;
  return true;
}

void WriteBack::note_change() {
  if (!oldest_change_) {
    oldest_change_ = drive_.kernel().monotonic();
    schedule();
  }
}

void WriteBack::schedule() {
  // What is tried again and again, with a short delay and a disk that takes no time, must still let time pass.
  constexpr Duration kLeastDelay = 1ms;
  if (sync_ || !oldest_change_) {
    return;
  }
  const Duration delay = std::max(drive_.disk().settings().writeback, kLeastDelay);
  set(delay == kForever ? kNever : drive_.kernel().when_clock_reads(CLOCK_MONOTONIC, *oldest_change_ + delay));
}

void WriteBack::on_expiry() {
  const Instant now = drive_.kernel().now();
  if (!sync_) {
    if (skip_synced_changes()) {
      return schedule();
    }
    oldest_change_.reset();
    work_ = {};
    sync_ = drive_.begin_sync_of_all(work_);
  }
  if (const Instant next = drive_.disk().advance(work_); next > now) {
    return set(next);
  }
  if (work_.failed) {
    note_change();
  } else {
    sync_->finish();
  }
  sync_.reset();
  schedule();
}

void WriteBack::lose_power() {
  cancel();
  oldest_change_.reset();
  sync_.reset();
}

}  // namespace simclock::kernel
