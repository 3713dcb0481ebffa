#pragma once

#include <array>
#include <cstdint>

#include "guest/machine/translation/guest_instruction.h"

namespace simclock::machine::translation {

// Instructions that differ only in their displacements and immediates. The bytes before those are their *head*.
struct alignas(64) InstructionForm {
  GuestInstruction instruction;
  uint8_t number_at = 0;  // The first of those.
  uint8_t number_size = 0;
};

// The forms that a worker has met. Decoding and pricing take ten times as long as finding one here. A guest's code runs
// between any two blocks that are translated, and so it is laid out for cold caches. It starts as zeros, and outlasts
// the translations.
class FormTable {
 public:
  [[nodiscard]] const InstructionForm* find(ByteView code) const;
  // It is not kept if its head is long, or the table is full.
  void add(const InstructionForm& form);
  // Of the basic block that starts there, so that their misses overlap.
  void prefetch_forms(ByteView code) const;

  static constexpr size_t kLongestHead = 7;

 private:
  static constexpr size_t kSlots = 1 << 16, kMostForms = kSlots * 3 / 4;

  // With what it takes to find the next instruction.
  struct Slot {
    uint32_t size : 4;  // 0 if it is empty.
    uint32_t ends_block : 1;
    uint32_t tag : 11;
    uint32_t form : 16;
  };

  // Gives the first slot that may be that of the instruction at the start of `word`, and that is accepted.
  template <class Accept>
  Slot search(uint64_t word, Accept accept) const;

  // By an instruction's first two bytes: a bit for each size of head that has been met.
  std::array<uint8_t, 1 << 16> head_sizes_;
  std::array<Slot, kSlots> slots_;
  size_t count_;
  std::array<InstructionForm, kMostForms> forms_;
};

}  // namespace simclock::machine::translation
