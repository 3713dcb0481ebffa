#include "guest/vm/disk_file.h"

#include <algorithm>
#include <array>

namespace simclock::vm {

using kernel::Pages;

void DiskFile::read_into(uint64_t sector, std::span<const simclock_buffer> buffers, const MemoryFile& memory) const {
  uint64_t offset = sector * kSectorBytes;
  for (const simclock_buffer& buffer : buffers) {
    blocks_.read(std::exchange(offset, offset + buffer.bytes), memory.at(buffer.address, buffer.bytes));
  }
}

void DiskFile::write_from(uint64_t sector, std::span<const simclock_buffer> buffers, const MemoryFile& memory) {
  uint64_t offset = sector * kSectorBytes;
  for (const simclock_buffer& buffer : buffers) {
    blocks_.write(std::exchange(offset, offset + buffer.bytes), memory.at(buffer.address, buffer.bytes));
  }
}

std::pair<uint64_t, uint64_t> DiskFile::first_data(uint64_t first_sector, uint64_t end_sector) const {
  const std::optional<uint64_t> first = blocks_.next_used(first_sector / kSectorsInAPage);
  if (first_sector >= end_sector || !first || *first * kSectorsInAPage >= end_sector) {
    return {end_sector, end_sector};
  }
  uint64_t end = *first + 1;
  while (end * kSectorsInAPage < end_sector && blocks_.next_used(end) == end) {
    ++end;
  }
  return {std::max(*first * kSectorsInAPage, first_sector), std::min(end * kSectorsInAPage, end_sector)};
}

Bytes DiskFile::read(uint64_t first_sector, uint64_t end_sector) const {
  Bytes bytes((end_sector - first_sector) * kSectorBytes);
  blocks_.read(first_sector * kSectorBytes, bytes);
  return bytes;
}

void DiskFile::erase(uint64_t first_sector, uint64_t end_sector) {
  static constexpr std::array<uint8_t, Pages::kBytesEach> kZeros{};
  const Pages whole = Pages::covered_by(first_sector * kSectorBytes, (end_sector - first_sector) * kSectorBytes);
  const uint64_t head_end = std::min(whole.first * kSectorsInAPage, end_sector);
  const uint64_t tail = std::max(whole.end * kSectorsInAPage, head_end);
  write(first_sector, ByteView(kZeros).first((head_end - first_sector) * kSectorBytes));
  blocks_.clear(whole);
  write(tail, ByteView(kZeros).first((end_sector - tail) * kSectorBytes));
}

}  // namespace simclock::vm
