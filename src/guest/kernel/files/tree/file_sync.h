#pragma once

#include <cstdint>

#include "guest/kernel/files/storage/undo_log.h"
#include "guest/kernel/files/tree/change_ages.h"

namespace simclock::kernel {

// One file's part in a sync that is under way.
struct FileSync {
  UndoLog::Mark step = 0;
  uint64_t changes = 0;  // How many it had seen.
  ChangeAges::Mark ages = 0;
  Pages pages;  // From the file's start.
  bool is_whole = false;
};

}  // namespace simclock::kernel
