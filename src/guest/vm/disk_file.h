#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "guest/kernel/files/storage/block_sums.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// The host file that is a VM's disk. The kernel reads and writes it, and tells the sum of each sector that it moves.
class DiskFile {
 public:
  DiskFile(std::filesystem::path path, uint64_t bytes);

  [[nodiscard]] const FileDescriptor& descriptor() const { return file_; }
  // For the SIMCLOCK_DISK_ requests. It ends the worker if the host has failed, or has changed what was written.
  void on_report(const simclock_request& request, ByteView sums);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  kernel::BlockSums sums_;  // By sector.
};

}  // namespace simclock::vm
