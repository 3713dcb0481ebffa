#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/time.h"
#include "guest/kernel/files/disk/pages.h"
#include "guest/kernel/files/storage/ranges.h"

namespace simclock::kernel {

// When each page of a file had its oldest change that is not synced. Pages are counted from the file's start.
//
// A sync saves what its pages held when it began, so there is a layer for the changes before each unfinished one. The
// UndoLog's layers cannot serve: whether there are any depends on the kills to come, and what they hold on restores.
class ChangeAges {
 public:
  using Mark = uint64_t;

  void note_change(Pages pages, Duration now);
  // For pages that have left the file.
  void forget(Pages pages);
  void forget_all();

  Mark begin_sync();
  // Gives whether any of them had a change.
  bool note_saved(Mark mark, Pages pages);
  void end_sync(Mark mark);

  [[nodiscard]] std::optional<Duration> oldest() const;
  // Those of all its pages.
  [[nodiscard]] FileRanges bytes() const;

 private:
  using Layer = FileRangeMap<Duration::rep>;

  std::map<Mark, Layer> layers_;  // By the sync that they come before.
  Mark next_mark_ = 0;
};

}  // namespace simclock::kernel
