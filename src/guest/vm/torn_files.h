#pragma once

#include <map>
#include <string>
#include <vector>

#include "guest/disk_faults.h"
#include "guest/kernel/files/storage/ranges.h"
#include "guest/vm/disk_faults.h"
#include "guest/vm/disk_file.h"
#include "guest/vm/init/protocol.h"

namespace simclock::vm {

// Chooses the unsynced sectors that a power loss keeps, of those that ext4's own recovery would not show: those in
// Linux's cache, and those in blocks that the journal has yet to give to their file. It only sees the instant of the
// loss.
class TornFiles {
 public:
  // `on_disks` is what DiskStore::lose_power gave. Only the guest's disks with `crash: torn` keep anything.
  TornFiles(const scenario::Guest& guest, const DiskFile& disk, const guest::Tear& tear,
            std::vector<TornSectors> on_disks)
      : guest_(guest), disk_(disk), tear_(tear), on_disks_(std::move(on_disks)) {}

  // For the SIMCLOCK_LAST_ requests.
  void on_report(const simclock_request& request, ByteView payload);
  // As kKeptSectorsFile has them.
  std::string take_kept_sectors() { return std::move(kept_); }
  // Linux may take these files for saved, but the disk's write cache has lost some of their sectors.
  [[nodiscard]] const std::vector<simclock_last_file>& damaged() const { return damaged_; }
  // Or sectors of a file that Linux no longer knows.
  [[nodiscard]] bool has_damaged_others(size_t disk) const { return !on_disks_.at(disk).undone.empty(); }

 private:
  void add_extent(uint64_t first_sector, const simclock_sectors& place);
  void add_page(uint64_t first_sector, ByteView bytes);
  [[nodiscard]] bool keeps(uint64_t sector) const;
  void keep(uint64_t first_sector, ByteView bytes);

  const scenario::Guest& guest_;
  const DiskFile& disk_;
  guest::Tear tear_;
  std::vector<TornSectors> on_disks_;  // Their `undone` lack the sectors of `damaged_`.
  std::vector<simclock_last_file> damaged_;
  simclock_last_file file_{};
  std::map<uint64_t, simclock_sectors> extents_;  // By their first sectors in that file.
  std::string kept_;
};

}  // namespace simclock::vm
