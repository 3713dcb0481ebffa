#pragma once

#include <deque>

#include "guest/devices/retiming.h"
#include "guest/disk_faults.h"
#include "guest/kernel/files/storage/ranges.h"
#include "guest/vm/disk_file.h"

namespace simclock::vm {

// Tears a VM's unsynced writes, and flips the bits of its disk. It tears only the contents of files: ext4 counts on the
// disk's flushes for the rest, and has checksums for what is in its journal.
class DiskFaults {
 public:
  // It keeps nothing unless it `tears`.
  DiskFaults(DiskFile& disk, bool tears) : disk_(disk), tears_(tears) {}

  // ext4 has given these sectors to a file's contents, or to something of its own.
  void note_allocation(const simclock_sectors& sectors);
  // Just before they are written.
  void note_write(const simclock_sectors& sectors, Instant now, Instant answered);
  void note_flush(Instant now, Instant answered);
  void follow(const devices::Retiming& retiming);

  // Undoes the unsaved sectors that a power loss does not keep, and returns those that it does.
  kernel::FileRanges tear(const guest::Tear& tear, Instant at);

  // `bit` is counted from the start of the disk.
  void flip(uint64_t bit);

 private:
  struct Write {
    kernel::FileRange sectors;
    Bytes before;  // Empty if they were blank.
    Instant answered;
    Instant saved_at = kNever;
  };

  DiskFile& disk_;
  bool tears_;
  kernel::FileRanges of_files_;
  std::deque<Write> writes_;  // From the oldest that may not have been saved.
};

}  // namespace simclock::vm
