#pragma once

#include <cstdint>
#include <map>

#include "guest/kernel/files/storage/contents.h"

namespace simclock::kernel {

// What a file held when it was last synced, in so far as that has been overwritten or cut off since.
// Appending, which is most of what logs and databases do, saves nothing.
class UndoLog {
 public:
  UndoLog(ScratchFolder& folder, uint64_t synced_size) : saved_bytes_(folder), synced_size_(synced_size) {}

  // Call it before [start, end) of the file changes.
  void preserve(const Contents& file, uint64_t start, uint64_t end);
  // The file as it stands is on disk.
  void reset(const Contents& file);
  void roll_back(Contents& file);

 private:
  struct SavedRange {
    uint64_t end;
    uint64_t saved_at;
  };

  void save(const Contents& file, uint64_t start, uint64_t end);

  std::map<uint64_t, SavedRange> stretches_;  // By their start in the file. None overlap.
  Contents saved_bytes_;
  uint64_t saved_size_ = 0;
  uint64_t synced_size_;
};

}  // namespace simclock::kernel
