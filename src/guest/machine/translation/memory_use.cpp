#include "guest/machine/translation/memory_use.h"

#include <algorithm>
#include <span>

namespace simclock::machine::translation {
namespace {

using Vector = std::array<uint8_t, 64>;

ZydisDecodedOperand memory_at(ZydisRegister base, int64_t displacement) {
  ZydisDecodedOperand operand{};
  operand.type = ZYDIS_OPERAND_TYPE_MEMORY;
  operand.mem.type = ZYDIS_MEMOP_TYPE_MEM;
  operand.mem.base = base;
  operand.mem.disp.value = displacement;
  return operand;
}

bool is_hint(const ZydisDecodedInstruction& instruction) {
  constexpr std::array kHints{ZYDIS_CATEGORY_NOP,         ZYDIS_CATEGORY_WIDENOP,  ZYDIS_CATEGORY_PREFETCH,
                              ZYDIS_CATEGORY_PREFETCHWT1, ZYDIS_CATEGORY_CLDEMOTE, ZYDIS_CATEGORY_MPX};
  return std::ranges::count(kHints, instruction.meta.category) > 0 ||
         instruction.meta.isa_set == ZYDIS_ISA_SET_AVX512PF_512;
}

bool repeats(const ZydisDecodedInstruction& instruction) {
  return (instruction.attributes & (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPE | ZYDIS_ATTRIB_HAS_REPNE)) != 0;
}

// A mask register, a vector whose signs are the mask, or none.
ZydisRegister mask_of(const Decoded& decoded) {
  constexpr std::array kMaskedMoves{ZYDIS_MNEMONIC_VMASKMOVPS, ZYDIS_MNEMONIC_VMASKMOVPD, ZYDIS_MNEMONIC_VPMASKMOVD,
                                    ZYDIS_MNEMONIC_VPMASKMOVQ};
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  if (instruction.meta.category == ZYDIS_CATEGORY_AVX2GATHER) {
    return decoded.operands[2].reg.value;
  }
  if (std::ranges::count(kMaskedMoves, instruction.mnemonic) > 0) {
    return decoded.operands[1].reg.value;
  }
  // These use all of their operand, whatever the mask is.
  constexpr std::array kUnsuppressed{ZYDIS_EXCEPTION_CLASS_E1NF, ZYDIS_EXCEPTION_CLASS_E2NF, ZYDIS_EXCEPTION_CLASS_E3NF,
                                     ZYDIS_EXCEPTION_CLASS_E4NF, ZYDIS_EXCEPTION_CLASS_E5NF, ZYDIS_EXCEPTION_CLASS_E6NF,
                                     ZYDIS_EXCEPTION_CLASS_E9NF, ZYDIS_EXCEPTION_CLASS_E10NF};
  if (std::ranges::count(kUnsuppressed, instruction.meta.exception_class) > 0) {
    return ZYDIS_REGISTER_NONE;
  }
  return instruction.avx.mask.reg != ZYDIS_REGISTER_K0 ? instruction.avx.mask.reg : ZYDIS_REGISTER_NONE;
}

uint8_t alignment_of(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand& operand) {
  constexpr std::array kStrict{ZYDIS_EXCEPTION_CLASS_SSE1, ZYDIS_EXCEPTION_CLASS_AVX1, ZYDIS_EXCEPTION_CLASS_E1,
                               ZYDIS_EXCEPTION_CLASS_E1NF};
  constexpr std::array kLenient{ZYDIS_MNEMONIC_MOVUPS,    ZYDIS_MNEMONIC_MOVUPD,     ZYDIS_MNEMONIC_MOVDQU,
                                ZYDIS_MNEMONIC_LDDQU,     ZYDIS_MNEMONIC_MASKMOVDQU, ZYDIS_MNEMONIC_PCMPESTRI,
                                ZYDIS_MNEMONIC_PCMPESTRM, ZYDIS_MNEMONIC_PCMPISTRI,  ZYDIS_MNEMONIC_PCMPISTRM};
  const bool is_strict = std::ranges::count(kStrict, instruction.meta.exception_class) > 0 ||
                         (instruction.encoding == ZYDIS_INSTRUCTION_ENCODING_LEGACY && operand.size == 128 &&
                          std::ranges::count(kLenient, instruction.mnemonic) == 0);
  return is_strict ? operand.size / 8 : 1;
}

size_t bytes_in(ZydisRegister name) { return ZydisRegisterGetWidth(ZYDIS_MACHINE_MODE_LONG_64, name) / 8; }

MemoryUse use_of(const Decoded& decoded, const ZydisDecodedOperand& operand) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  const bool stores = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
  MemoryUse use{.operand = operand, .access = stores ? PageAccess::kStore : PageAccess::kLoad};
  if (operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN && operand.mem.base == ZYDIS_REGISTER_RSP) {
    // Zydis names the stack pointer as it is after a push.
    use.operand = memory_at(ZYDIS_REGISTER_RSP, stores ? -operand.size / 8 : 0);
    return use;
  }
  use.is_narrow = instruction.address_width == 32;
  use.mask = mask_of(decoded);
  use.is_conditional = repeats(instruction) || use.mask != ZYDIS_REGISTER_NONE;
  use.alignment = alignment_of(instruction, operand);
  if (instruction.mnemonic == ZYDIS_MNEMONIC_XLAT) {
    use.operand.mem.index = ZYDIS_REGISTER_NONE;  // It is only a byte.
  }
  if (instruction.meta.category == ZYDIS_CATEGORY_BITBYTE && instruction.operand_width >= 32 &&
      instruction.operand_count_visible == 2 && decoded.operands[1].type == ZYDIS_OPERAND_TYPE_REGISTER) {
    use.bit_offset = decoded.operands[1].reg.value;
  }
  if (operand.mem.type == ZYDIS_MEMOP_TYPE_VSIB) {
    const ZydisRegister data = decoded.operands[stores ? instruction.operand_count_visible - 1 : 0].reg.value;
    use.index_bytes = instruction.opcode % 2 == 0 ? 4 : 8;
    use.elements = std::min(bytes_in(operand.mem.index) / use.index_bytes, bytes_in(data) * 8 / operand.size);
  }
  return use;
}

// The wide state has the eight masks, the top halves of the first sixteen vectors, and then the other sixteen.
Vector value_of(ZydisRegister name, const Context& context) {
  constexpr size_t kHalvesAt = 64, kWholesAt = 576, kNarrowVectors = 16;
  const size_t number = static_cast<uint8_t>(ZydisRegisterGetId(name));
  const VectorState narrow = context.portable_vector_state();
  Context::WideState wide{};
  std::ranges::copy(context.wide_state(), wide.begin());
  Vector value{};
  if (ZydisRegisterGetClass(name) == ZYDIS_REGCLASS_MASK) {
    std::copy_n(&wide[8 * number], 8, value.begin());
  } else if (number >= kNarrowVectors) {
    std::copy_n(&wide[kWholesAt + 64 * (number - kNarrowVectors)], 64, value.begin());
  } else {
    std::copy_n(&narrow.xmm[16 * number], 16, value.begin());
    std::copy_n(&narrow.ymm_high[16 * number], 16, &value[16]);
    std::copy_n(&wide[kHalvesAt + 32 * number], 32, &value[32]);
  }
  return value;
}

int64_t element_of(const Vector& vector, size_t number, size_t bytes) {
  return bytes == 4 ? load<int32_t>(&vector[4 * number]) : load<int64_t>(&vector[8 * number]);
}

// A bit for each.
uint64_t wanted_elements(const Decoded& decoded, const ZydisDecodedOperand& operand, const Context& context) {
  const ZydisRegister mask = mask_of(decoded);
  if (mask == ZYDIS_REGISTER_NONE) {
    return repeats(decoded.instruction) && context.registers.rcx == 0 ? 0 : UINT64_MAX;
  }
  const Vector value = value_of(mask, context);
  if (ZydisRegisterGetClass(mask) == ZYDIS_REGCLASS_MASK) {
    const auto& avx = decoded.instruction.avx;
    const int count = std::clamp<int>(
        avx.broadcast.mode == ZYDIS_BROADCAST_MODE_INVALID
            ? operand.element_count
            : std::min<int>(avx.vector_length / operand.element_size, decoded.operands[0].element_count),
        1, 64);
    return load<uint64_t>(value.data()) & UINT64_MAX >> (operand.mem.type == ZYDIS_MEMOP_TYPE_VSIB ? 0 : 64 - count);
  }
  const size_t bytes = operand.element_size / 8;
  uint64_t wanted = 0;
  for (size_t each = 0; each < bytes_in(mask) / bytes; ++each) {
    wanted |= uint64_t{element_of(value, each, bytes) < 0} << each;
  }
  return wanted;
}

}  // namespace

boost::container::static_vector<MemoryUse, 3> MemoryUse::all_of(const Decoded& decoded) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  // Zydis lacks the operands of these.
  if (instruction.mnemonic == ZYDIS_MNEMONIC_LEAVE) {
    return {{.operand = memory_at(ZYDIS_REGISTER_RBP, 0)}};
  }
  if (instruction.mnemonic == ZYDIS_MNEMONIC_CLZERO) {
    ZydisDecodedOperand line = memory_at(ZYDIS_REGISTER_RAX, 0);
    line.actions = ZYDIS_OPERAND_ACTION_WRITE;
    for (const auto& prefix : std::span(instruction.raw.prefixes, instruction.raw.prefix_count)) {
      constexpr uint8_t kFs = 0x64, kGs = 0x65;
      line.mem.segment = prefix.value == kFs   ? ZYDIS_REGISTER_FS
                         : prefix.value == kGs ? ZYDIS_REGISTER_GS
                                               : line.mem.segment;
    }
    return {use_of(decoded, line)};
  }
  boost::container::static_vector<MemoryUse, 3> uses;
  for (const ZydisDecodedOperand& operand : std::span(decoded.operands.data(), instruction.operand_count)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.type != ZYDIS_MEMOP_TYPE_AGEN &&
        !is_hint(instruction)) {
      const MemoryUse use = use_of(decoded, operand);
      uses.insert(use.access == PageAccess::kLoad ? uses.begin() : uses.end(), use);
    }
  }
  if (instruction.mnemonic == ZYDIS_MNEMONIC_ENTER) {
    uses.push_back({.operand = memory_at(ZYDIS_REGISTER_RBP, -instruction.operand_width / 8), .is_conditional = true});
  }
  return uses;
}

boost::container::static_vector<uint64_t, MemoryUse::kMostElements> MemoryUse::addresses(const Decoded& decoded,
                                                                                         const Context& context) const {
  const ZydisMnemonic mnemonic = decoded.instruction.mnemonic;
  const Registers& registers = context.registers;
  const uint64_t wanted = !is_conditional                    ? UINT64_MAX
                          : mnemonic == ZYDIS_MNEMONIC_ENTER ? decoded.operands[1].imm.value.u % 32 > 1  // Its depth.
                                                             : wanted_elements(decoded, operand, context);
  MemoryPlace place(decoded.instruction, operand);
  const uint64_t segment = place.segment != nullptr ? registers.*place.segment : 0;
  if (const auto bits = word_of(bit_offset)) {
    place.displacement += bytes_in(bit_offset) == 8 ? (static_cast<int64_t>(registers.*bits) >> 6) * 8
                                                    : int64_t{static_cast<int32_t>(registers.*bits) >> 5} * 4;
  } else if (mnemonic == ZYDIS_MNEMONIC_XLAT) {
    place.displacement += static_cast<uint8_t>(registers.rax);
  }
  boost::container::static_vector<uint64_t, kMostElements> found;
  const auto add = [&](uint64_t distance) {
    const uint64_t sum = place.address(registers) - segment + distance;
    found.push_back(segment + (is_narrow ? static_cast<uint32_t>(sum) : sum));
  };
  if (elements == 0 && wanted != 0) {
    add(0);
  }
  for (size_t each = 0; each < elements; ++each) {
    if ((wanted >> each & 1) != 0) {
      add(static_cast<uint64_t>(element_of(value_of(operand.mem.index, context), each, index_bytes)) * place.scale);
    }
  }
  return found;
}

}  // namespace simclock::machine::translation
