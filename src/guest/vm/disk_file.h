#pragma once

#include <span>
#include <utility>

#include "guest/kernel/files/storage/block_list.h"
#include "guest/vm/linux/board/wire.h"
#include "guest/vm/memory_file.h"

namespace simclock::vm {

// Sectors without end, in the host's store of blocks. They begin blank.
class DiskFile {
 public:
  static constexpr uint64_t kSectorBytes = 512;
  static constexpr uint64_t kSectorsInAPage = kernel::Pages::kBytesEach / kSectorBytes;

  explicit DiskFile(GuestId guest) : blocks_(guest) {}

  // For SIMCLOCK_DISK_READ and SIMCLOCK_DISK_WRITE.
  void read_into(uint64_t sector, std::span<const simclock_buffer> buffers, const MemoryFile& memory) const;
  void write_from(uint64_t sector, std::span<const simclock_buffer> buffers, const MemoryFile& memory);

  // The first run of whole pages that are not blank, within those sectors. Empty, and at their end, if there is none.
  [[nodiscard]] std::pair<uint64_t, uint64_t> first_data(uint64_t first_sector, uint64_t end_sector) const;
  [[nodiscard]] Bytes read(uint64_t first_sector, uint64_t end_sector) const;
  void write(uint64_t sector, ByteView bytes) { blocks_.write(sector * kSectorBytes, bytes); }
  void erase(uint64_t first_sector, uint64_t end_sector);

  kernel::BlockList& blocks() { return blocks_; }

 private:
  kernel::BlockList blocks_;
};

}  // namespace simclock::vm
