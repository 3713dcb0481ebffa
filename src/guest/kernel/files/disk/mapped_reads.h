#pragma once

#include <cstdint>

#include "base/time.h"
#include "guest/kernel/files/disk/file_pages.h"
#include "guest/kernel/files/disk/page_set.h"
#include "guest/machine/mappable.h"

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

  // For whole pages. See Mappable.
  machine::Mappable::Fetched fetch(uint64_t offset, uint64_t length);
  // A page that is cached still faults, until it is in the mapping's page tables. Gives how many are new there.
  uint64_t map_in(uint64_t offset, uint64_t length) { return mapped_in_.add(pages_.touched_by(offset, length)); }
  [[nodiscard]] bool has_mapped_in(uint64_t offset, uint64_t length) const {
    return mapped_in_.contains(pages_.touched_by(offset, length));
  }
  [[nodiscard]] const PageSet& mapped_in() const { return mapped_in_; }

  bool is_random = false;  // MADV_RANDOM: nothing is fetched that is not wanted.
  // Those that faults have brought in under a lock that still holds. `mapped_in` also has pages that have gone since.
  PageSet locked_by_faults;

 private:
  // Gives the instant of the answer, and cuts `wanted` short at a page that fails.
  Instant fetch_window(Pages& wanted);

  PageSet mapped_in_;
  FilePages& pages_;
  Pages ahead_;  // The last that were fetched for a sequence. It is empty, and at their end, if there was none.
};

}  // namespace simclock::kernel
