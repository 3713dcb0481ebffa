#include "guest/kernel/memory/populating.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/kernel/memory/page_ins.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::Range;
using machine::Region;

// Each of these gives the address up to which it has succeeded.
uint64_t find_pages(const machine::AddressSpace& memory, const Region& region, Range part) {
  part.end = part.start + RegularFile::behind(*region.file)->bytes_within(region.over(part).offset, part.size());
  for (const Range run : memory.parts_from_file(region, part)) {
    if (const uint64_t bytes = region.file->fill_holes(region.over(run).offset, run.size()); bytes < run.size()) {
      return run.start + bytes;
    }
  }
  return part.end;
}

uint64_t store_to_pages(Range part) {
  for (; !part.empty(); part.start += machine::kPageSize) {
    const UserPtr<uint8_t> first{part.start};
    if (const Result<uint8_t> byte = first.read(); !byte || !first.write(*byte)) {
      break;
    }
  }
  return part.start;
}

uint64_t populate_part(Thread& thread, const Region& region, Range part, Populating how) {
  machine::AddressSpace& memory = *thread.process().memory;
  const bool stores =
      (region.protection & PROT_WRITE) != 0 &&
      (region.shared ? how == Populating::kToWrite && !region.file->is_in_memory() : how != Populating::kToRead);
  if (region.file) {
    const RegularFile& file = *RegularFile::behind(*region.file);
    const uint64_t before = file.pages_in_memory().count();
    part.end = find_pages(memory, region, part);
    thread.kernel().charge(&scenario::Profile::file_page, file.pages_in_memory().count() - before);
    thread.kernel().charge(map_in(thread, part, machine::PageAccess::kLoad));
    part.end = stores ? store_to_pages(part) : part.end;
  }
  if (stores && !part.empty()) {
    memory.populate(part);
  }
  if (region.file && region.lock == machine::MemoryLock::kWhole) {
    RegularFile::behind(*region.file)->volume().file_memory().most_locked_bytes +=
        std::min(region.range.size(), RegularFile::behind(*region.file)->size() + machine::kPageSize);
  }
  return part.end;
}

}  // namespace

bool waits_to_populate(Thread& thread, Range range) {
  const machine::AddressSpace& memory = *thread.process().memory;
  int64_t& begun_until = thread.call.progress;
  if (still_waits_for_disk(thread)) {
    return true;
  }
  range.start = std::max<uint64_t>(range.start, begun_until);
  for (const Region& region : memory.regions().overlapping(range)) {
    const MappedReads* reads = region.file ? RegularFile::reads_of(*region.file) : nullptr;
    if (reads == nullptr || region.protection == PROT_NONE) {
      continue;
    }
    for (const Range run : memory.parts_from_file(region, region.range.within(range))) {
      begun_until = static_cast<int64_t>(run.end);
      const Pages pages = reads->pages().touched_by(region.over(run).offset, run.size());
      if (waits_for_disk(thread, {{.to_read = pages}}, kFetched)) {
        return true;
      }
    }
  }
  return false;
}

bool populate(Thread& thread, Range range, Populating how) {
  const bool is_whole =
      std::ranges::all_of(thread.process().memory->regions().overlapping(range), [&](const Region& region) {
        const Range part = region.range.within(range);
        return region.protection != PROT_NONE && populate_part(thread, region, part, how) == part.end;
      });
  enforce_memory_limit(thread.kernel());
  return is_whole;
}

}  // namespace simclock::kernel
