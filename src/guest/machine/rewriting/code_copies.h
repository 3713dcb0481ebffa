#pragma once

#include <cstdint>
#include <set>

#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

// The pages of files' code that are a process's own only because we have rewritten them. They hold nothing of the
// program's, so any may be dropped at any time. They must be before the program can write to them, before they move,
// and before their file changes.
class CodeCopies {
 public:
  // Before we write to that address. False if the program has written to its page, or could.
  bool claim(const Region& region, uint64_t address);
  // The pages are the file's again, and have lost their stand-ins.
  void drop(Range range) const;
  // For pages that have been dropped, or replaced.
  void forget(Range range) { pages_.erase(pages_.lower_bound(range.start), pages_.lower_bound(range.end)); }

 private:
  std::set<uint64_t> pages_;
};

}  // namespace simclock::machine
