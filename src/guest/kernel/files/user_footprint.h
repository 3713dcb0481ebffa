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
    read_ = {line_of(registers.rsi - 1), line_of(registers.rbx), line_of(registers.rbp), line_of(registers.r12),
             line_of(registers.r13),     line_of(registers.r14), line_of(registers.r15)};
  }
  void note_write(const machine::Registers& registers) { written_ = line_of(registers.rsi); }

  void prefetch() const {
    const uint8_t* slot = own_slot().data();
    const auto fetch = [slot](uint32_t line) {
      simclock::prefetch(slot + line * kCacheLine, line != 0 ? kBytesOfEach : 0);
    };
    for (const uint32_t line : read_) {
      fetch(line);
    }
    fetch(written_);
  }

 private:
  static constexpr size_t kBytesOfEach = 3 * kCacheLine;

  [[nodiscard]] machine::Range own_slot() const {
    return machine::Slot::holding(reinterpret_cast<uint64_t>(this)).whole();
  }
  // Counted from the start of the slot. Zero for what is no address.
  [[nodiscard]] uint32_t line_of(uint64_t word) const {
    const machine::Range slot = own_slot();
    return slot.contains(word) ? (word - slot.start) / kCacheLine : 0;
  }

  std::array<uint32_t, 7> read_{};
  uint32_t written_ = 0;
};

}  // namespace simclock::kernel
