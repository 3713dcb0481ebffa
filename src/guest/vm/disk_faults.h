#pragma once

#include <deque>
#include <optional>

#include "guest/devices/retiming.h"
#include "guest/disk_faults.h"
#include "guest/kernel/files/storage/ranges.h"
#include "guest/vm/disk_file.h"

namespace simclock::vm {

// Those whose unsaved writes had changed them.
struct TornSectors {
  kernel::FileRanges kept;
  kernel::FileRanges undone;
};

// Tears the unsynced writes to one of a VM's disks, and flips its bits. Unless that is raw, it tears only the contents
// of files: ext4 counts on the disk's flushes for the rest, and has checksums for what is in its journal.
class DiskFaults {
 public:
  // It keeps nothing unless it `tears`.
  DiskFaults(GuestId guest, DiskFile& disk, bool tears) : disk_(disk), tears_(tears), earlier_(guest) {}

  // For a raw disk: any of them may be undone.
  void watch_all(kernel::FileRange sectors) { of_files_ += sectors; }

  // ext4 has given these sectors to a file's contents, or to something of its own.
  void note_allocation(const simclock_sectors& sectors);
  // Just before they are written.
  void note_write(const simclock_sectors& sectors, Instant now, Instant answered);
  void note_flush(Instant now, Instant answered);
  void follow(const devices::Retiming& retiming);

  // Undoes the unsaved sectors that a power loss does not keep. With no tear it keeps none.
  TornSectors tear(const std::optional<guest::Tear>& tear, Instant at);

  // `bit` is counted from the start of the first disk.
  void flip(uint64_t bit);

  kernel::BlockList& blocks() { return earlier_.blocks(); }

 private:
  struct Write {
    kernel::FileRange sectors;
    uint64_t before = 0;  // Where `earlier_` has what they held.
    Instant answered;
    Instant saved_at = kNever;
  };

  void forget_saved_writes(Instant now);

  DiskFile& disk_;
  bool tears_;
  DiskFile earlier_;  // A log of the pages that `writes_` have replaced.
  uint64_t pages_logged_ = 0;
  kernel::FileRanges of_files_;
  std::deque<Write> writes_;  // From the oldest that may not have been saved.
};

}  // namespace simclock::vm
