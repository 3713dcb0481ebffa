#pragma once

#include <memory>
#include <optional>

#include "guest/kernel/core/timer.h"
#include "guest/kernel/files/disk/disk_work.h"

namespace simclock::kernel {

class PendingSync;
class Drive;

// With the scenario's `writeback`, syncs everything that long after the oldest unsynced change.
class WriteBack final : private Timer {
 public:
  explicit WriteBack(Drive& drive);
  ~WriteBack() override;

  void note_change();
  // Call this when the setting may have changed. A new delay holds for earlier changes too.
  void schedule();
  void lose_power();

 private:
  // Passes over the changes that programs have synced themselves. Returns whether there were any.
  bool skip_synced_changes();
  void on_expiry() override;

  Drive& drive_;
  std::optional<Duration> oldest_change_;  // By CLOCK_MONOTONIC, of those since the last sync of ours began.
  std::unique_ptr<PendingSync> sync_;      // While one is under way, with its work.
  DiskWork work_;
};

}  // namespace simclock::kernel
