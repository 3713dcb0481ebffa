#pragma once

#include <Zydis/Zydis.h>

#include <array>
#include <optional>

#include "base/bytes.h"
#include "guest/machine/context.h"

namespace simclock::machine {

// One instruction, as Zydis describes it.
struct Decoded {
  // The one that `code` starts with, if that is valid and whole.
  static std::optional<Decoded> from(ByteView code);

  // Why it is not, if so: the bytes end within it, or it would have more than any instruction may.
  static bool is_cut_short(ByteView code);
  static bool is_too_long(ByteView code);

  [[nodiscard]] bool uses_avx512() const;

  ZydisDecodedInstruction instruction;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands;
};

// The word that holds a general register of any width, or null for another kind of register.
uint64_t Registers::*word_of(ZydisRegister name);

// Where an instruction's memory operand lies, in a form that is quick to work out again and again.
struct MemoryPlace {
  MemoryPlace(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand& operand);

  // With `rip` at the instruction.
  [[nodiscard]] uint64_t address(const Registers& registers) const {
    const auto value = [&](uint64_t Registers::*word) { return word != nullptr ? registers.*word : 0; };
    return value(segment) + value(base) + value(index) * scale + displacement;
  }

  uint64_t Registers::*segment;
  uint64_t Registers::*base;
  uint64_t Registers::*index;
  int64_t displacement;
  uint8_t scale;
};

inline bool is_x87(const ZydisDecodedInstruction& instruction) {
  constexpr uint8_t kX87Opcodes = 0xd8;
  return instruction.opcode_map == ZYDIS_OPCODE_MAP_DEFAULT && (instruction.opcode & ~7) == kX87Opcodes;
}

}  // namespace simclock::machine
