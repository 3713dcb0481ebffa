#include "guest/machine/translation/form_table.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/hash.h"

namespace simclock::machine::translation {
namespace {

uint64_t first_word_of(ByteView code) {
  if (code.size() >= sizeof(uint64_t)) [[likely]] {
    return load<uint64_t>(code.data());
  }
  uint64_t word = 0;
  std::memcpy(&word, code.data(), code.size());
  return word;
}

uint64_t head_of(uint64_t word, size_t size) { return word << (64 - 8 * size) | size; }

// Where a head's slot can be. Heads that differ only in their last byte, which names registers, lie side by side.
struct Probe {
  explicit Probe(uint64_t head) {
    const uint64_t hash = mix64(head << 8), last_byte = head >> 56;
    index = hash + last_byte;
    step = hash >> 16 | 1;
    tag = (hash >> 53) ^ last_byte;
  }

  uint16_t index;
  uint16_t step;
  uint16_t tag;
};

}  // namespace

template <class Accept>
FormTable::Slot FormTable::search(uint64_t word, Accept accept) const {
  for (unsigned sizes = head_sizes_[static_cast<uint16_t>(word)]; sizes != 0; sizes &= sizes - 1) {
    for (Probe probe(head_of(word, std::countr_zero(sizes))); slots_[probe.index].size != 0;
         probe.index += probe.step) {
      if (const Slot slot = slots_[probe.index]; slot.tag == probe.tag && accept(slot)) {
        return slot;
      }
    }
  }
  return {};
}

const InstructionForm* FormTable::find(ByteView code) const {
  const uint64_t word = first_word_of(code);
  const Slot found = search(word, [&](Slot slot) {
    const GuestInstruction& known = forms_[slot.form].instruction;
    return head_of(first_word_of(known.code), known.head_size) == head_of(word, known.head_size);
  });
  return found.size != 0 ? &forms_[found.form] : nullptr;
}

void FormTable::add(const InstructionForm& form) {
  const GuestInstruction& instruction = form.instruction;
  if (instruction.head_size > kLongestHead || count_ == kMostForms) {
    return;
  }
  const uint64_t word = first_word_of(instruction.code);
  head_sizes_[static_cast<uint16_t>(word)] |= 1 << instruction.head_size;
  for (size_t second = 0; instruction.head_size == 1 && second <= UINT8_MAX; ++second) {
    head_sizes_[second << 8 | instruction.code[0]] |= 1 << 1;
  }
  Probe probe(head_of(word, instruction.head_size));
  while (slots_[probe.index].size != 0) {
    probe.index += probe.step;
  }
  slots_[probe.index] = {instruction.size, instruction.ends_block() ? 1U : 0U, probe.tag,
                         static_cast<uint32_t>(count_)};
  forms_[count_++] = form;
}

void FormTable::prefetch_forms(ByteView code) const {
  constexpr size_t kMostAtOnce = 16;
  for (size_t count = 0; count < kMostAtOnce && code.size() >= kLongestInstruction; ++count) {
    const Slot slot = search(first_word_of(code), [](Slot) { return true; });
    __builtin_prefetch(&forms_[slot.form]);
    __builtin_prefetch(&forms_[slot.form].number_at);
    if (slot.size == 0 || slot.ends_block != 0) {
      return;
    }
    code = code.subspan(slot.size);
  }
}

}  // namespace simclock::machine::translation
