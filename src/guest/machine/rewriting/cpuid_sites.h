#pragma once

// For hosts where `cpuid` cannot be made to fault: finds the instruction in code, and puts one there that does.

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

// The offsets of the `cpuid` instructions, as opposed to the same two bytes inside another instruction or in data.
std::vector<size_t> find_cpuid_sites(ByteView code);

void enable_cpuid_rewriting();

// One for each address space. It does nothing unless rewriting is enabled.
//
// A file's code is rewritten as it is mapped. Code that a program makes for itself must be caught between its writing
// and its running, so for the first few changes from one to the other, the host allows only one of the two. That is
// enough for the JVM, which asks about the CPU in the second routine that it makes.
class CpuidRewriter {
 public:
  // For a region that has just been mapped or given a new protection.
  void on_mapped(const Region& region) const;
  // For a page fault in the region. Returns whether it was of our making, so that the access should be tried again.
  bool on_fault(const Region& region, uint64_t address, bool is_fetch);

 private:
  uint8_t changes_left_ = 16;
};

}  // namespace simclock::machine
