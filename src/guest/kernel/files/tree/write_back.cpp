#include "guest/kernel/files/tree/write_back.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/pending_sync.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

// A sync keeps the disk's time. The wait before it is scheduled again at every change of settings.
WriteBack::WriteBack(Volume& volume) : Timer(volume.kernel().timers(), TimeBase::kDisk), volume_(volume) {}

WriteBack::~WriteBack() = default;

bool WriteBack::skip_synced_changes() {
  std::optional<Duration> oldest = volume_.oldest_unsynced_bytes();
  if (const auto uncommitted = volume_.journal().oldest_change()) {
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
    oldest_change_ = volume_.kernel().monotonic();
    schedule();
  }
}

void WriteBack::schedule() {
  // What is tried again and again, with a short delay and a disk that takes no time, must still let time pass.
  constexpr Duration kLeastDelay = 1ms;
  if (sync_ || !oldest_change_) {
    return;
  }
  const Duration delay = std::max(volume_.disk().settings().writeback, kLeastDelay);
  set(delay == kForever ? kNever : volume_.kernel().when_clock_reads(CLOCK_MONOTONIC, *oldest_change_ + delay));
}

void WriteBack::on_expiry() {
  const Instant now = volume_.kernel().now();
  if (!sync_) {
    if (skip_synced_changes()) {
      return schedule();
    }
    oldest_change_.reset();
    work_ = {};
    sync_ = volume_.begin_sync_of_all(work_);
  }
  if (const Instant next = volume_.disk().advance(work_); next > now) {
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
