#include "guest/kernel/files/disk/mapped_reads.h"

#include <algorithm>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/disk/read_ahead.h"

namespace simclock::kernel {

MappedReads::MappedReads(FilePages& pages) : pages_(pages) {
  ++pages_.mappings_that_wait;
  pages_.disk().memory.mapped.add(pages_.all());
}

MappedReads::~MappedReads() {
  if (--pages_.mappings_that_wait == 0) {
    pages_.disk().memory.mapped.remove(pages_.all());
  }
}

bool MappedReads::is_at_hand(uint64_t offset, uint64_t length) const {
  return has_mapped_in(offset, length) && pages_.disk().is_at_hand(pages_.touched_by(offset, length));
}

// A window at a time, as a program's own faults would.
machine::Mappable::Fetched MappedReads::fetch(uint64_t offset, uint64_t length) {
  Instant answered = Instant::min();
  for (Pages rest = pages_.touched_by(offset, length); !rest.empty(); rest.first += ReadAhead::kUsualWindow) {
    const Pages window = rest.within({rest.first, rest.first + ReadAhead::kUsualWindow});
    Pages read = window;
    if (!pages_.disk().is_at_hand(window)) {
      answered = std::max(answered, fetch_window(read));
    }
    if (read != window) {
      return {pages_.offset_of(read.end) - offset, answered};
    }
  }
  return {length, answered};
}

Instant MappedReads::fetch_window(Pages& wanted) {
  constexpr uint64_t kWindow = ReadAhead::kUsualWindow;
  Disk& disk = pages_.disk();
  const Pages file = pages_.all();
  const bool in_sequence = ahead_.end > file.first && wanted.first <= ahead_.end && wanted.end > ahead_.first;
  Instant answered = Instant::min();
  // A fault is for one page. A call has its bytes at once, and never looks for its pages again.
  if (wanted.count() == 1) {
    disk.keep_for_fault(wanted.first);
  }
  if (!is_random && disk.lacks(wanted)) {
    const uint64_t first = wanted.first - (in_sequence ? 0 : std::min(wanted.first - file.first, kWindow / 2));
    const Pages around = file.within({first, std::max(wanted.end, first + kWindow)});
    answered = disk.read_now(around).answered;
    ahead_ = {around.end, around.end};
  }
  // As on Linux, a page that fails among others is tried once more.
  const Disk::Read read = disk.read_now(wanted);
  wanted = read.given;
  if (!is_random && in_sequence) {
    ahead_ = {ahead_.end, ahead_.end + kWindow};
    disk.read_now(file.within(ahead_));
  }
  return std::max(answered, read.answered);
}

}  // namespace simclock::kernel
