#include "guest/kernel/memory/page_ins.h"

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
    const MappedReads::Answer answer = reads.fetch(part.start, part.size());
    all = {std::max(all.at, answer.at), all.failed || answer.failed};
  });
  return all;
}

void sleep_until(Thread& thread, Instant answered) {
  if (answered > thread.kernel().now()) {
    thread.step = Step::kPagedIn;
    thread.call.deadline = answered;
    thread.sleep();
  }
}

}  // namespace

bool wait_for_page(Thread& thread, uint64_t address) {
  const MappedReads::Answer answer = fetch(thread, {address, address + 1});
  if (!answer.failed) {
    sleep_until(thread, answer.at);
  }
  return !answer.failed;
}

void wait_for_borrowed_pages(Thread& thread) {
  Instant answered = Instant::min();
  for (const Range range : std::exchange(thread.process().memory->borrowed, {})) {
    answered = std::max(answered, fetch(thread, range).at);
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
