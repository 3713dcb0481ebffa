#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "guest/kernel/files/tree/journal.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/write_back.h"

namespace simclock::kernel {

// What a sync will save once the disk has done its work: the journal and some files' bytes, as they are when it is
// made. If it is destroyed unfinished, it saves nothing.
class PendingSync {
 public:
  explicit PendingSync(Volume& volume);
  PendingSync(const PendingSync&) = delete;
  ~PendingSync();

  void cover(RegularFile& file, uint64_t offset = 0, uint64_t length = RegularFile::kLargestSize);
  void finish();

 private:
  Volume& volume_;
  Journal::Position position_;
  WriteBack::Mark began_;
  std::vector<std::pair<std::shared_ptr<RegularFile>, RegularFile::Sync>> files_;
};

}  // namespace simclock::kernel
