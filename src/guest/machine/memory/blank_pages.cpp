#include "guest/machine/memory/blank_pages.h"

#include <sys/mman.h>

#include <utility>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/page_runs.h"

namespace simclock::machine {
namespace {

// Returns how many bytes it has dropped.
uint64_t drop_blank_pages(Range pages) {
  uint64_t dropped = 0;
  for (uint64_t start = pages.start; start < pages.end;) {
    Range blank{start, start};
    while (blank.end < pages.end && kind_by_contents(blank.end) == PageKind::kLeftOut) {
      blank.end += kPageSize;
    }
    if (!blank.empty()) {
      madvise(blank.data(), blank.size(), MADV_DONTNEED);
    }
    dropped += blank.size();
    start = blank.end + kPageSize;
  }
  return dropped;
}

}  // namespace

void BlankPages::note_new(Range pages) {
  if (!new_runs_.empty() && new_runs_.back().end == pages.start) {
    new_runs_.back().end = pages.end;
  } else {
    new_runs_.push_back(pages);
  }
  bytes_ += pages.size();
}

// The runs may have been unmapped since, and something else put there. Only a page that is in the record can go, or the
// next count would miss it.
void BlankPages::give_back(const AddressSpace& space) {
  std::vector<Range> counted;
  for (const Range run : std::exchange(new_runs_, {})) {
    for (const Region& region : space.regions().overlapping(run)) {
      if (region.is_anonymous() && region.protection != PROT_NONE && !region.ever_code) {
        space.touched.append_runs_in(region.range.within(run), counted);
      }
    }
  }
  uint64_t dropped = 0;
  for (const Range run : counted) {
    dropped += drop_blank_pages(run);
  }
  found_many_ = 2 * dropped > std::exchange(bytes_, 0);
}

}  // namespace simclock::machine
