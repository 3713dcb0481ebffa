#pragma once

#include <cstdint>

#include "guest/machine/memory/region_table.h"
#include "guest/machine/memory/store_watch.h"

namespace simclock::machine {

// For an address space whose code runs in place: keeps the CPU from meeting a telltale in code that the program writes.
//
// The host lets each page of such code be either written or run. It may be run only if a search has found nothing that
// looks like a telltale, and the others are run from translations. A guest cannot tell which is done.
//
// All that would count as its own time for a guest that is timed. So there the watch ends after the first few pages,
// which is enough for the JVM: it asks about the CPU in the second routine that it makes.
class GeneratedCodeWatch {
 public:
  // For a region that has just been mapped or given a new protection.
  void on_mapped(const Region& region) const;
  // For a page fault. Returns whether the page has been opened, so that the access should be tried again.
  bool on_fault(StoreWatch& stores, const RegionTable& regions, const Region& region, uint64_t address, bool is_fetch);
  static bool covers(const Region& region);

 private:
  [[nodiscard]] bool has_ended() const;

  uint64_t fetches_ = 0;  // That have faulted.
  uint64_t pages_opened_ = 0;
  uint64_t last_written_ = 0;
  uint32_t rewrites_ = 0;  // How often in a row that page has been written to again.
};

}  // namespace simclock::machine
