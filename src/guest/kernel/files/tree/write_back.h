#pragma once

#include <memory>

#include "guest/kernel/core/timer.h"
#include "guest/kernel/files/disk/disk_work.h"

namespace simclock::kernel {

class PendingSync;
class Volume;

// With the scenario's `writeback`, syncs everything that long after the oldest unsynced change.
class WriteBack final : private Timer {
 public:
  explicit WriteBack(Volume& volume);
  ~WriteBack() override;

  void note_change();
  void lose_power();

 private:
  void on_expiry() override;

  Volume& volume_;
  Instant due_ = kNever;
  std::unique_ptr<PendingSync> sync_;  // While one is under way, with its work.
  DiskWork work_;
};

}  // namespace simclock::kernel
