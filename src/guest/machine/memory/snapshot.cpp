#include "guest/machine/memory/snapshot.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "guest/machine/arena.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/own_pages.h"

namespace simclock::machine {
namespace {

constexpr Range kEndOfRuns{};

void write_run(Range run, ByteSink& image) {
  if (!run.empty()) {
    image.write(bytes_of(run));
    image.write({run.data(), run.size()});
  }
}

void write_nonzero_runs(Range pages, ByteSink& image) {
  static constexpr std::array<uint8_t, kPageSize> kZeros{};
  uint64_t start = pages.start;
  for (uint64_t page = pages.start; page < pages.end; page += kPageSize) {
    if (std::memcmp(reinterpret_cast<const void*>(page), kZeros.data(), kPageSize) == 0) {
      write_run({start, page}, image);
      start = page + kPageSize;
    }
  }
  write_run({start, pages.end}, image);
}

// `make_room` is called with each run before it is filled.
template <class MakeRoom>
void read_runs(Range allowed, ByteSource& image, MakeRoom make_room) {
  for (Range run; image.read(mutable_bytes_of(run)), !run.empty();) {
    if (!allowed.contains(run.start, run.size())) {
      const Machine::WorkerScope scope;
      throw std::runtime_error("a guest's checkpoint is damaged, or belongs to another slot");
    }
    make_room(run);
    // One call is quicker than a fault for each page. Old hosts lack it, and then the faults do the work.
    madvise(run.data(), run.size(), MADV_POPULATE_WRITE);
    image.read({run.data(), run.size()});
  }
}

bool may_have_own_pages(const Region& region) {
  return !region.shared && (region.ever_writable || (region.protection & PROT_EXEC) != 0);
}

void save_region(const Region& region, OwnPages& pages, ByteSink& image) {
  const bool unreadable = region.protection == PROT_NONE;
  pages.for_each(region.range, [&](Range run) {
    if (unreadable) {
      host_memory::protect(run, PROT_READ);
    }
    if (region.file) {
      write_run(run, image);
    } else {
      write_nonzero_runs(run, image);
    }
    if (unreadable) {
      host_memory::protect(run, PROT_NONE);
    }
  });
  image.write(bytes_of(kEndOfRuns));
}

void restore_region(const Region& region, ByteSource& image) {
  bool unlocked = false;
  read_runs(region.range, image, [&](Range) {
    if ((region.protection & PROT_WRITE) == 0 && !std::exchange(unlocked, true)) {
      host_memory::protect(region.range, PROT_READ | PROT_WRITE);
    }
  });
  if (unlocked) {
    host_memory::protect(region.range, region.protection);
  }
}

}  // namespace

void save_arena(Slot slot, ByteSink& image) {
  arena_of(slot).trim();
  write_nonzero_runs({slot.packed_arena().start, page_ceil(arena_of(slot).packed_part().end)}, image);
  image.write(bytes_of(kEndOfRuns));
  Range rest{slot.arena().start, page_ceil(arena_of(slot).other_part().end)};
  while (!rest.empty()) {
    const Range used = host_memory::first_used_arena_pages(rest);
    if (used.empty()) {
      break;
    }
    write_nonzero_runs(used, image);
    rest.start = used.end;
  }
  image.write(bytes_of(kEndOfRuns));
}

void restore_arena(Slot slot, ByteSource& image) {
  for (const Range part : {slot.packed_arena(), slot.arena()}) {
    read_runs(part, image, [](Range) {});
  }
}

bool has_more_own_bytes_than(const AddressSpace& space, uint64_t limit) {
  OwnPages pages;
  uint64_t bytes = 0;
  return std::ranges::any_of(space.regions().all(), [&](const Region& region) {
    if (may_have_own_pages(region)) {
      pages.for_each(region.range, [&](Range run) { bytes += run.size(); });
    }
    return bytes > limit;
  });
}

void save_private_pages(const AddressSpace& space, ByteSink& image) {
  OwnPages pages;
  for (const Region& region : space.regions().all()) {
    if (may_have_own_pages(region)) {
      save_region(region, pages, image);
    }
  }
}

void restore_mappings(const AddressSpace& space, ByteSource& image) {
  for (const Region& region : space.regions().all()) {
    if (const Status mapped = host_memory::map(region); !mapped) {
      const std::string path = region.file->guest_path();
      const Machine::WorkerScope scope;
      throw std::system_error(mapped.error().code, std::generic_category(), "restoring a guest's mapping of " + path);
    }
    if (may_have_own_pages(region)) {
      restore_region(region, image);
    }
    space.guard(region);
  }
}

}  // namespace simclock::machine
