#include "guest/kernel/memory/page_ins.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/regular_file.h"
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

MappedReads::Answer fetch(Thread& thread, Range range) {
  MappedReads::Answer all{Instant::min()};
  for_each_mapping(thread, range, [&](MappedReads& reads, Range part) {
    if (!reads.is_at_hand(part.start, part.size())) {
      const MappedReads::Answer answer = reads.fetch(part.start, part.size());
      all = {std::max(all.at, answer.at), all.failed || answer.failed};
    }
  });
  return all;
}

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

void sleep_until(Thread& thread, Instant answered) {
  if (answered > thread.kernel().now()) {
    thread.step = Step::kPagedIn;
    thread.call.deadline = answered;
    thread.call.deadline_base = TimeBase::kTrue;
    thread.sleep();
  }
}

}  // namespace

bool wait_for_page(Thread& thread, uint64_t address, bool is_store) {
  machine::AddressSpace& memory = *thread.process().memory;
  const machine::Region& region = *memory.regions().find(address);
  const Range page{machine::page_floor(address), machine::page_floor(address) + machine::kPageSize};
  auto [answered, failed] = fetch(thread, page);
  if (failed) {
    return false;
  }
  if (is_store && region.shared && answered <= thread.kernel().now()) {
    if (region.file->take_room(region.over(page).offset, page.size()) == 0) {
      return false;
    }
    answered = make_dirty(thread, page);
    // Spares the host a second fault, whose time a measured guest would be charged.
    memory.lift_guard(address, machine::PageAccess::kStore);
  } else if (region.file->fill_holes(region.over(page).offset, page.size()) == 0) {
    return false;
  }
  sleep_until(thread, answered);
  return true;
}

void wait_for_borrowed_pages(Thread& thread) {
  Instant answered = Instant::min();
  for (const auto [range, access] : std::exchange(thread.process().memory->borrowed, {})) {
    answered = std::max(answered, fetch(thread, range).at);
    if (access == machine::PageAccess::kStore) {
      answered = std::max(answered, make_dirty(thread, range));
    }
  }
  if (thread.step == Step::kRun && thread.runnable()) {
    sleep_until(thread, answered);
  }
}

uint64_t fill_holes(Thread& thread, Range range) {
  const machine::AddressSpace& memory = *thread.process().memory;
  for (const machine::Region& region : memory.regions().overlapping(range)) {
    if (region.file && region.protection != PROT_NONE) {
      Range rest = region.range.within(range);
      rest.start += region.file->fill_holes(region.over(rest).offset, rest.size());
      // A private mapping's own pages need none.
      for (; rest.start < rest.end; rest.start += machine::kPageSize) {
        if (memory.awaits_page(rest.start, machine::PageAccess::kLoad)) {
          return rest.start;
        }
      }
    }
  }
  return range.end;
}

void expect_random_use(Thread& thread, Range range, bool is_random) {
  for_each_mapping(thread, range, [&](MappedReads& reads, Range /*part*/) { reads.is_random = is_random; });
}

void fetch_mapped_pages(Thread& thread, Range range) {
  for_each_mapping(thread, range,
                   [](MappedReads& reads, Range part) { reads.pages().prefetch(part.start, part.size()); });
}

}  // namespace simclock::kernel
