#include "guest/kernel/memory/page_ins.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::Range;

// The visitor is given offsets in the file.
template <class Visit>
void for_each_mapping(Thread& thread, Range range, Visit visit) {
  for (const machine::Region& region : thread.process().memory->regions().overlapping(range)) {
    if (MappedReads* reads = region.file ? RegularFile::reads_of(*region.file) : nullptr) {
      visit(*reads, region.offsets_of(region.range.within(range)));
    }
  }
}

// Linux's fault_around_bytes.
constexpr uint64_t kMappedByOneLoad = 64 * machine::kKiB;

// They have their room already. Gives the instant until which their writer is held back.
Instant make_dirty(Thread& thread, Range range) {
  Instant held_until = Instant::min();
  for (const machine::Region& region : thread.process().memory->regions().overlapping(range)) {
    if (RegularFile* file = region.stores_to_file() ? RegularFile::behind(*region.file) : nullptr) {
      const Range part = region.offsets_of(region.range.within(range));
      held_until = std::max(held_until, file->note_stores(*region.file, part.start, part.size()));
    }
  }
  return held_until;
}

// A JVM writes to thousands of pages of its private archive in order, and a stop at each would be a tenth of its start.
// So one stop pays for some of those to come, which are at most a quarter of those behind.
Range pages_about_to_be_copied(const machine::Region& region, Range page) {
  constexpr uint64_t kLongestGap = 4 * machine::kPageSize, kLongestStretch = 256 * machine::kKiB;
  Range& copied = RegularFile::copied_in_order(*region.file);
  if (page.start - copied.end > kLongestGap) {
    copied.start = page.start;
  }
  const uint64_t stretch = std::bit_floor(std::clamp((page.start - copied.start) / 4, page.size(), kLongestStretch));
  copied.end = std::min((page.start / stretch + 1) * stretch, region.range.end);
  return {page.start, copied.end};
}

void sleep_until(Thread& thread, Instant answered) {
  if (answered > thread.kernel().now()) {
    thread.step = Step::kPagedIn;
    thread.call.deadline = answered;
    thread.call.deadline_base = thread.call.holding_disk;
    thread.sleep();
  }
}

}  // namespace

Duration map_in(Thread& thread, Range range, machine::PageAccess access) {
  const Kernel& kernel = thread.kernel();
  const bool is_store = access == machine::PageAccess::kStore;
  const Range around{range.start / kMappedByOneLoad * kMappedByOneLoad,
                     (range.end + kMappedByOneLoad - 1) / kMappedByOneLoad * kMappedByOneLoad};
  Duration price{};
  bool has_locked = false;
  for (const machine::Region& region : thread.process().memory->regions().overlapping(range)) {
    RegularFile* file = region.file ? RegularFile::behind(*region.file) : nullptr;
    if (file == nullptr) {
      continue;
    }
    const Range used = region.offsets_of(region.range.within(range));
    const Range part = is_store ? used : region.offsets_of(region.range.within(around));
    const std::optional<uint64_t> added = file->map_in(*region.file, part.start, part.size());
    if (!added) {
      continue;
    }
    const uint64_t pages = *added;
    // A page in memory is never clean, so a store to one that is mapped in has no fault.
    const uint64_t stores =
        region.file->is_in_memory() ? std::max<uint64_t>(pages, 1) : used.size() / machine::kPageSize;
    if (MappedReads* reads = RegularFile::reads_of(*region.file);
        reads != nullptr && region.lock != machine::MemoryLock::kNone) {
      has_locked = true;
      reads->pages().disk().memory.most_locked_bytes +=
          reads->locked_by_faults.add(reads->pages().touched_by(part.start, part.size())) * machine::kPageSize;
      reads->pages().disk().cache.lock(reads->pages().touched_by(part.start, part.size()));
    }
    // A private mapping's stores are charged with the process's other pages.
    const uint64_t faults = !is_store       ? (pages * machine::kPageSize + kMappedByOneLoad - 1) / kMappedByOneLoad
                            : region.shared ? stores
                                            : 0;
    // To map a page takes about as long as to give one back.
    price += kernel.cost_of(&scenario::Profile::page_touched, faults) +
             kernel.cost_of(&scenario::Profile::page_freed, pages);
  }
  if (has_locked) {
    enforce_memory_limit(thread.kernel());
  }
  return price;
}

bool wait_for_page(Thread& thread, uint64_t address, bool is_store) {
  machine::AddressSpace& memory = *thread.process().memory;
  const machine::Region& region = *memory.regions().find(address);
  const Range page{machine::page_floor(address), machine::page_floor(address) + machine::kPageSize};
  const uint64_t offset = region.offsets_of(page).start;
  const machine::PageAccess access = is_store ? machine::PageAccess::kStore : machine::PageAccess::kLoad;
  auto [bytes, answered] = region.file->fetch(offset, page.size());
  if (bytes == 0) {
    return false;
  }
  if (answered <= thread.kernel().now()) {
    const bool reaches_file = is_store && region.shared;
    if ((reaches_file ? region.file->take_room(offset, page.size()) : region.file->fill_holes(offset, page.size())) ==
        0) {
      return false;
    }
    const Range used = is_store && !region.shared ? pages_about_to_be_copied(region, page) : page;
    // A measured guest pays for the host's own fault.
    if (const Duration price = map_in(thread, used, access);
        thread.kernel().spec().cpu.model != scenario::Cpu::Model::kMeasured) {
      thread.kernel().charge(price);
      thread.kernel().charge(&scenario::Profile::call, used.size() / machine::kPageSize - 1);
    }
    if (reaches_file) {
      answered = make_dirty(thread, page);
    }
    // Spares the host a second fault, whose time a measured guest would be charged.
    memory.lift_guard(address, access);
  } else {
    count_io(thread, kMajorFaults);
    ++thread.kernel().files().volume().file_memory().major_faults;
  }
  sleep_until(thread, answered);
  return true;
}

void wait_for_borrowed_pages(Thread& thread, Instant held_until) {
  Instant answered = held_until;
  for (const auto [range, access, fetched] : std::exchange(thread.process().memory->borrowed, {})) {
    answered = std::max(answered, fetched);
    thread.kernel().charge(map_in(thread, range, access));
    if (access == machine::PageAccess::kStore) {
      answered = std::max(answered, make_dirty(thread, range));
    }
  }
  if ((thread.step == Step::kRun || thread.step == Step::kLoad) && held_until > thread.kernel().now()) {
    thread.call.held_until = held_until;
  }
  if (thread.step == Step::kRun && thread.runnable()) {
    sleep_until(thread, answered);
  }
}

void expect_random_use(Thread& thread, Range range, bool is_random) {
  for_each_mapping(thread, range, [&](MappedReads& reads, Range /*part*/) { reads.is_random = is_random; });
}

void fetch_mapped_pages(Thread& thread, Range range) {
  for_each_mapping(thread, range,
                   [](MappedReads& reads, Range part) { reads.pages().prefetch(part.start, part.size()); });
}

}  // namespace simclock::kernel
