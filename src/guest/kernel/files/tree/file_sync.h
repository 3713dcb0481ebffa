#pragma once

#include <cstdint>

#include "guest/kernel/files/storage/undo_log.h"
#include "guest/kernel/files/tree/change_ages.h"

namespace simclock::kernel {

inline FileRange bytes_of_pages(Pages pages) {
  return pages.empty() ? FileRange() : FileRange(pages.first * Pages::kBytesEach, pages.end * Pages::kBytesEach);
}
inline Pages pages_of(FileRange bytes) { return Pages::touched_by(bytes.lower(), bytes.upper() - bytes.lower()); }

// One file's part in a sync that is under way.
struct FileSync {
  UndoLog::Mark step = 0;
  uint64_t changes = 0;  // How many it had seen.
  ChangeAges::Mark ages = 0;
  Pages pages;  // From the file's start.
  bool is_whole = false;
};

}  // namespace simclock::kernel
