#pragma once

#include <filesystem>
#include <utility>

#include "base/file_descriptor.h"
#include "guest/kernel/files/storage/block_sums.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// The host file that holds a VM's disks. The kernel reads and writes it, and tells the sum of each sector that it
// moves.
class DiskFile {
 public:
  DiskFile(std::filesystem::path path, uint64_t bytes);

  [[nodiscard]] const FileDescriptor& descriptor() const { return file_; }
  // For the SIMCLOCK_DISK_ requests. It ends the worker if the host has failed, or has changed what was written.
  void on_report(const simclock_request& request, ByteView sums);

  // The worker's own uses, while the kernel stands still.
  static constexpr uint64_t kSectorBytes = 512;
  [[nodiscard]] bool is_blank(uint64_t first_sector, uint64_t end_sector) const;
  // The first run of whole pages that are not blank, within those sectors. Empty, and at their end, if there is none.
  [[nodiscard]] std::pair<uint64_t, uint64_t> first_data(uint64_t first_sector, uint64_t end_sector) const;
  [[nodiscard]] Bytes read(uint64_t first_sector, uint64_t end_sector) const;
  void write(uint64_t sector, ByteView bytes);
  void erase(uint64_t first_sector, uint64_t end_sector);

 private:
  void check(uint64_t sector, uint64_t sum) const;

  std::filesystem::path path_;
  FileDescriptor file_;
  kernel::BlockSums sums_;  // By sector.
};

}  // namespace simclock::vm
