#pragma once

#include <cstdint>
#include <map>

#include "guest/machine/layout.h"
#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

// While one exists, writable code is write-protected as it is translated, so that its translations need not check it
// at every entry. The host's own calls could not write there, so it must be gone before the guest's next call.
// Making and ending one drops the translations of such code, so it suits only long stretches.
class CodeGuard {
 public:
  CodeGuard();
  CodeGuard(const CodeGuard&) = delete;
  ~CodeGuard();

  // For changeable code that is about to be translated. Returns whether it is now protected.
  static bool protect(const Region& region, Range code);
  // In the handler of a page fault. Returns whether it was of our making, so that the store should be tried again.
  static bool on_fault(uint64_t address);
  // The range's protection has been set by another.
  static void forget(Range range);

 private:
  struct Page {
    bool is_protected = false;
    uint32_t faults = 0;
  };

  static void release(uint64_t address, const Page& page);
  static void release_all();

  static inline bool active_ = false;
  static inline std::map<uint64_t, Page> pages_;  // All that hold translated changeable code.
};

}  // namespace simclock::machine
