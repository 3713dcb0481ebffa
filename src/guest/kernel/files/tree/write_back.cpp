#include "guest/kernel/files/tree/write_back.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/pending_sync.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

WriteBack::WriteBack(Volume& volume) : Timer(volume.kernel().timers()), volume_(volume) {}

WriteBack::~WriteBack() = default;

void WriteBack::note_change() {
  // What is tried again and again, with a short delay and a disk that takes no time, must still let time pass.
  constexpr Duration kLeastDelay = 1ms;
  if (const Duration delay = volume_.disk().settings().writeback; delay != kForever && due_ == kNever) {
    due_ = volume_.kernel().after(std::max(delay, kLeastDelay));
    if (!sync_) {
      set(due_);
    }
  }
}

void WriteBack::on_expiry() {
  const Instant now = volume_.kernel().now();
  if (!sync_) {
    due_ = kNever;
    sync_ = volume_.begin_sync_of_all();
    work_ = Disk::sync_of_all();
    if (volume_.has_writable_mappings()) {
      note_change();  // Stores to those come with no call.
    }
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
  set(std::max(now, due_));
}

void WriteBack::lose_power() {
  cancel();
  due_ = kNever;
  sync_.reset();
}

}  // namespace simclock::kernel
