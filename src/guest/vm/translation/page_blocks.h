#pragma once

#include <functional>
#include <map>
#include <vector>

#include "guest/machine/translation/guest_instruction.h"
#include "guest/vm/linux/board/translation.h"

namespace simclock::vm {

// A basic block of a VM's program. Its addresses are offsets from the start of its page.
struct PageBlock {
  std::vector<machine::translation::GuestInstruction> instructions;  // None if the bytes are no instruction.
  bool checks_itself = false;  // Its bytes may change without the kernel's hearing of it.
  uint64_t end = 0;            // Of the bytes that it follows from.
};

using PageBlocks = std::map<uint64_t, PageBlock>;

inline constexpr size_t kMostBlocksAtOnce = 128;
inline constexpr size_t kMostObservedBlocksAtOnce = 24;  // They are much larger, and seldom run.

// Only a block's first instruction can have one.
bool has_breakpoint(const simclock_code_page& page, uint64_t offset);

// The block at the page's entry, and some of the untranslated ones in the page that it leads to, since each return
// for more costs as much as many of them. There are none if the first needs a next page that is missing.
PageBlocks find_blocks(const simclock_code_page& page, const std::function<bool(uint64_t)>& is_translated);

}  // namespace simclock::vm
