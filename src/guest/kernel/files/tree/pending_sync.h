#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "guest/kernel/files/tree/journal.h"
#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {

class Drive;

// What a sync will save once the disk has done its work: some files' bytes and the journal, as they are when it
// is made. If it is destroyed unfinished, it saves nothing.
class PendingSync {
 public:
  explicit PendingSync(Drive& drive) : drive_(drive) {}
  PendingSync(const PendingSync&) = delete;
  ~PendingSync();

  void cover(RegularFile& file, uint64_t offset = 0, uint64_t length = RegularFile::kLargestSize);
  // As far as its transactions have ended.
  void cover_journal();
  // Call it last. `work` gains what the commit waits for.
  void cover_early_writes(OrderedData& data, DiskWork& work);
  void finish();

 private:
  Drive& drive_;
  Journal::Position position_;
  std::vector<std::pair<std::shared_ptr<RegularFile>, FileSync>> files_;
  std::vector<std::pair<std::weak_ptr<RegularFile>, OrderedData::Parts>> early_writes_;
};

}  // namespace simclock::kernel
