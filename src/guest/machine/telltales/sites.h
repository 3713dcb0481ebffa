#pragma once

// For code that runs in place: finds the telltales that the CPU cannot be made to trap, and puts stand-ins there.

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

// The offsets of those telltales' opcodes, as opposed to the same bytes inside another instruction or in data.
std::vector<size_t> find_telltale_sites(ByteView code, bool with_cpuid);

// Once for each worker, before it has any host process.
void prepare_telltale_rewriting(bool with_cpuid);

// One for each address space.
//
// A file's code is rewritten as it is mapped. Code that a program makes for itself must be caught between its writing
// and its running, so for the first few changes from one to the other, the host allows only one of the two. That is
// enough for the JVM, which asks about the CPU in the second routine that it makes.
class TelltaleRewriter {
 public:
  // For a region that has just been mapped or given a new protection.
  void on_mapped(const Region& region) const;
  // For a page fault in the region. Returns whether it was of our making, so that the access should be tried again.
  bool on_fault(const Region& region, uint64_t address, bool is_fetch);

 private:
  uint8_t changes_left_ = 16;
};

}  // namespace simclock::machine
