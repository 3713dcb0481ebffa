#include "guest/machine/rewriting/code_copies.h"

#include <sys/mman.h>

#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/own_pages.h"

namespace simclock::machine {

bool CodeCopies::claim(const Region& region, uint64_t address) {
  const uint64_t page = page_floor(address);
  bool is_programs = (region.protection & PROT_WRITE) != 0;
  if (!is_programs && region.ever_writable && !pages_.contains(page)) {
    OwnPages().for_each({page, page + kPageSize}, [&](Range /*run*/) { is_programs = true; });
  }
  if (!is_programs) {
    pages_.insert(page);
  }
  return !is_programs;
}

void CodeCopies::drop(Range range) const {
  for (auto page = pages_.lower_bound(range.start); page != pages_.end() && *page < range.end; ++page) {
    if (madvise(reinterpret_cast<void*>(*page), kPageSize, MADV_DONTNEED) != 0) {
      fail_on_host("drop a copy of a guest's code");
    }
  }
}

}  // namespace simclock::machine
