#pragma once

#include <array>
#include <cstdint>

#include "base/prefetch.h"
#include "guest/machine/context.h"
#include "guest/machine/layout.h"

namespace simclock::kernel {

// A guess at the memory that a program keeps for one of its files, to be fetched when epoll next reports that file.
// At a read, the registers that callers keep mostly point at the connection's own objects.
class UserFootprint {
 public:
  void note_read(const machine::Registers& registers) {
    // An allocator's record, or a string's length, lies just before the buffer.
    lines_ = {line_of(registers.rsi - 1), line_of(registers.rbx), line_of(registers.rbp), line_of(registers.r12),
              line_of(registers.r13),     line_of(registers.r14), line_of(registers.r15), lines_.back()};
  }
  void note_write(const machine::Registers& registers) { lines_.back() = line_of(registers.rsi); }

  // Three lines at each. A missing one gives way to this object, which costs less than a branch.
  void prefetch() const {
    const uint64_t here = reinterpret_cast<uint64_t>(this);
    const uint64_t slot_from_here = own_slot().start - here;
#pragma GCC unroll 8
    for (const uint32_t line : lines_) {
      const uint64_t start = here + (slot_from_here + line * kCacheLine) * static_cast<uint64_t>(line != 0);
      prefetch_lines<3>(reinterpret_cast<const void*>(start));
    }
  }

 private:
  [[nodiscard]] machine::Range own_slot() const {
    return machine::Slot::holding(reinterpret_cast<uint64_t>(this)).whole();
  }
  // Counted from the start of the slot. Zero for what is no address.
  [[nodiscard]] uint32_t line_of(uint64_t word) const {
    const machine::Range slot = own_slot();
    return slot.contains(word) ? (word - slot.start) / kCacheLine : 0;
  }

  std::array<uint32_t, 8> lines_{};  // From the last read, and one from the last write.
};

}  // namespace simclock::kernel
