#pragma once

#include <cstdint>

#include "base/time.h"
#include "guest/kernel/files/disk/file_pages.h"

namespace simclock::kernel {

// Fetches the pages of one mapping as it is used. Only uses that must wait are seen, so unlike ReadAhead it knows a
// sequence by its reaching what was last fetched.
class MappedReads {
 public:
  explicit MappedReads(FilePages& pages);
  MappedReads(const MappedReads&) = delete;
  ~MappedReads();

  [[nodiscard]] FilePages& pages() const { return pages_; }

  [[nodiscard]] bool is_at_hand(uint64_t offset, uint64_t length) const;

  struct Answer {
    Instant at;
    bool failed = false;
  };
  Answer fetch(uint64_t offset, uint64_t length);

  bool is_random = false;  // MADV_RANDOM: nothing is fetched that is not wanted.

 private:
  FilePages& pages_;
  Pages ahead_;  // The last that were fetched for a sequence. It is empty, and at their end, if there was none.
};

}  // namespace simclock::kernel
