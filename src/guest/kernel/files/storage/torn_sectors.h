#pragma once

#include <cstdint>
#include <functional>

#include "guest/disk_faults.h"
#include "guest/kernel/files/storage/contents.h"
#include "guest/kernel/files/storage/ranges.h"

namespace simclock::kernel {

// The unsynced sectors of a file that a torn power loss keeps. They are set aside while the file is rolled back.
class TornSectors {
 public:
  // `unsynced` is of whole sectors.
  TornSectors(ScratchFolder& folder, const Contents& file, const FileRanges& unsynced, guest::Tear tear);

  // The file grows to hold the last of them. Each stretch that is written is told to `note_kept`.
  void put_into(Contents& file, const std::function<void(uint64_t start, uint64_t end)>& note_kept) const;

 private:
  Contents latest_;
  FileRanges unsynced_;
  guest::Tear tear_;
};

}  // namespace simclock::kernel
