#pragma once

#include <vector>

#include "guest/devices/disk_fault_watch.h"
#include "guest/devices/disk_queue.h"
#include "guest/devices/disk_statistics.h"
#include "guest/vm/disk_store.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// The queues of a VM's disks during one boot. They are sound and quick until they are given their settings.
class BoardDisks {
 public:
  struct Answer {
    simclock_reply_kind outcome = SIMCLOCK_GO;
    Instant at;
    Instant drained_at;
    bool has_seeks = false;
  };

  BoardDisks(DiskStore& store, const std::vector<devices::DiskQueue>& queues);

  DiskStore& store() { return store_; }

  // With no settings, each has the defaults. Only requests from then on can meet a fault, and only if there is a watch.
  void begin_with(Instant now, const scenario::GuestSettings* settings, devices::DiskFaultWatch* watch);
  void change(Instant at, const scenario::GuestSettings* settings);
  // The kernel must then ask `retime` about each instant that it was given.
  [[nodiscard]] bool has_untold_changes() const { return has_untold_changes_; }
  [[nodiscard]] Instant retime(size_t disk, Instant given) const;
  void forget_changes();

  // Whose requests are answered at once and never fail, since they are no work of the guest's programs.
  enum class Free : uint8_t { kNobody, kInit, kAll };
  void make_free(Free whose) { free_ = whose; }

  Answer transfer(Instant now, const simclock_sectors& sectors);
  Answer flush(Instant now, const simclock_sectors& sectors);
  void add_to(guest::Usage& usage, Instant at) const;

 private:
  struct Disk {
    devices::DiskQueue queue;
    devices::DiskStatistics statistics;
    std::vector<devices::Retiming> untold_retimings;
    // Since the last flush that took time.
    bool has_cached_writes = false;
    bool has_forced_writes = false;
  };

  [[nodiscard]] bool is_free(const simclock_sectors& sectors) const {
    return free_ == Free::kAll || (free_ == Free::kInit && sectors.is_of_init != 0);
  }
  Answer queue_transfer(Instant now, const simclock_sectors& sectors);
  Instant queue_flush(Instant now, size_t disk);
  void meet(size_t disk, devices::DiskFaultWatch::Use use);

  DiskStore& store_;
  std::vector<Disk> disks_;
  devices::DiskFaultWatch* watch_ = nullptr;
  bool has_untold_changes_ = false;
  Free free_ = Free::kNobody;
};

}  // namespace simclock::vm
