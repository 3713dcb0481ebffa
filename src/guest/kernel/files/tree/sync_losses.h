#pragma once

#include <map>

#include "guest/kernel/files/disk/file_pages.h"
#include "guest/kernel/files/storage/undo_log.h"

namespace simclock::kernel {

// Under `failed_sync: clean`, the pages that each of a file's unfinished syncs cannot save. A sync carries one version
// of each page, whose fate is that of the page's next write, whatever becomes of later versions.
class SyncLosses {
 public:
  void begin(UndoLog::Mark sync, const FilePages& file, Pages pages);
  // Must come before those pages become dirty, or cease to count as failed.
  void settle(const FilePages& file, Pages pages);
  // As far as it is settled.
  [[nodiscard]] FileRanges of(UndoLog::Mark sync) const;
  void end(UndoLog::Mark sync);

 private:
  std::map<UndoLog::Mark, FileRanges> unsettled_;
  std::map<UndoLog::Mark, FileRanges> lost_;
};

}  // namespace simclock::kernel
