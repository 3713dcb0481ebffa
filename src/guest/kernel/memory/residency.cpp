#include "guest/kernel/memory/residency.h"

#include <algorithm>
#include <vector>

#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {

using machine::kPageSize;
using machine::Range;

// Unlike Linux, this misses private anonymous pages that have only been read. In shared memory that is used in
// thousands of separate places, it can also miss a page that holds only zeros.
Bytes find_resident_pages(machine::AddressSpace& memory, Range range) {
  Bytes resident(range.size() / kPageSize);
  const auto bytes_for = [&](Range part) {
    return MutableByteView(resident).subspan((part.start - range.start) / kPageSize, part.size() / kPageSize);
  };
  memory.count_pages(range);
  std::vector<Range> runs;
  for (const machine::Region& region : memory.regions().overlapping(range)) {
    Range part = region.range.within(range);
    if (region.file) {
      RegularFile& file = *RegularFile::behind(*region.file);
      const uint64_t offset = region.over(part).offset;
      part.end = part.start + file.bytes_within(offset, part.size());
      file.mark_resident_pages(*region.file, offset, bytes_for(part));
    }
    if (region.kind == machine::RegionKind::kVdso ||
        (region.lock == machine::MemoryLock::kWhole && region.protection != PROT_NONE)) {
      runs.push_back(part);
    } else {
      memory.touched.append_runs_in(part, runs);
    }
  }
  for (const Range run : runs) {
    std::ranges::fill(bytes_for(run), 1);
  }
  return resident;
}

}  // namespace simclock::kernel
