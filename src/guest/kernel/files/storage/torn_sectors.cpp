#include "guest/kernel/files/storage/torn_sectors.h"

#include <algorithm>
#include <array>

#include "guest/kernel/files/storage/host_io.h"

namespace simclock::kernel {

TornSectors::TornSectors(ScratchFolder& folder, const Contents& file, const FileRanges& unsynced, guest::Tear tear)
    : latest_(folder), unsynced_(unsynced & FileRange(0, file.size())), tear_(tear) {
  for (const FileRange& range : unsynced_) {
    latest_.copy_from(file, range.lower(), range.lower(), range.upper() - range.lower());
  }
}

// A chunk at a time, since each write to a file of the host's costs much the same whatever its length.
void TornSectors::put_into(Contents& file, const std::function<void(uint64_t, uint64_t)>& note_kept) const {
  constexpr uint64_t kSector = guest::Tear::kSectorBytes;
  std::array<uint8_t, kChunkBytes> latest;
  std::array<uint8_t, kChunkBytes> mixed;
  for (const FileRange& range : unsynced_) {
    for (uint64_t start = range.lower(); start < range.upper(); start += kChunkBytes) {
      const uint64_t length = std::min(kChunkBytes, range.upper() - start);
      latest_.read(start, std::span(latest).first(length));
      mixed.fill(0);
      if (start < file.size()) {
        file.read(start, std::span(mixed).first(std::min(length, file.size() - start)));
      }
      uint64_t end_of_kept = 0;
      for (uint64_t at = 0; at < length; at += kSector) {
        if (tear_.keeps((start + at) / kSector)) {
          end_of_kept = std::min(at + kSector, length);
          std::copy_n(latest.data() + at, end_of_kept - at, mixed.data() + at);
        }
      }
      if (end_of_kept > 0) {
        file.write(start, std::span(mixed).first(end_of_kept));
        note_kept(start, start + end_of_kept);
      }
    }
  }
}

}  // namespace simclock::kernel
