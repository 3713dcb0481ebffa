#pragma once

#include <deque>
#include <string>
#include <vector>

#include "guest/disk_faults.h"
#include "guest/kernel/files/storage/ranges.h"
#include "guest/vm/disk_faults.h"
#include "guest/vm/disk_file.h"
#include "scenario/scenario.h"

namespace simclock::vm {

// What a VM's disks hold, from boot to boot. They lie one after another in one DiskFile.
class DiskStore {
 public:
  explicit DiskStore(GuestId id);

  DiskFile& file() { return file_; }
  DiskFaults& faults(size_t disk) { return faults_.at(disk); }
  // As the kernel's command line has them.
  [[nodiscard]] std::string describe() const;
  // For a boot, which formats those that are.
  std::vector<uint8_t> take_which_are_blank();

  // While the power is off.
  void empty(size_t disk);
  // Undoes the unsaved writes that a power loss does not keep. The result is by disk.
  std::vector<TornSectors> lose_power(const guest::Tear& tear, Instant at);
  // `bit` is counted from the start of the file.
  void flip(uint64_t bit);

  void save(ByteSink& image);
  void restore(ByteSource& image);

 private:
  [[nodiscard]] const scenario::Guest& guest() const;
  std::vector<kernel::BlockList*> block_lists();

  GuestId id_;
  std::vector<kernel::FileRange> sectors_;
  DiskFile file_;
  std::deque<DiskFaults> faults_;
  std::vector<uint8_t> are_blank_;
};

}  // namespace simclock::vm
