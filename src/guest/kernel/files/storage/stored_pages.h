#pragma once

#include <cstdint>
#include <functional>

#include "guest/kernel/files/storage/block_sums.h"
#include "guest/kernel/files/storage/ranges.h"
#include "guest/kernel/files/storage/scratch_file.h"

namespace simclock::kernel {

// Finds the pages of a file that stores through a mapping have changed. Stores are announced for whole stretches, whose
// sizes differ after a restore, so it compares checksums. FileRanges are in bytes, and are widened to whole pages.
class StoredPages {
 public:
  using Visitor = std::function<void(uint64_t start, uint64_t end)>;

  explicit StoredPages(const ScratchFile& file) : file_(file) {}

  // Stores may follow.
  void watch(uint64_t start, uint64_t end);
  // Visits the runs that have changed since they were last looked at.
  void find_changes(uint64_t start, uint64_t end, const Visitor& visit);
  // No store will come there unannounced.
  void forget(uint64_t start, uint64_t end);

 private:
  static FileRange pages_of(uint64_t start, uint64_t end);
  // Gives the pages whose sums were out of date.
  FileRanges update_sums(FileRange pages);

  const ScratchFile& file_;
  FileRanges watched_;
  BlockSums sums_;
};

}  // namespace simclock::kernel
