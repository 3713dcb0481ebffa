#include "guest/machine/stepping/instruction.h"

#include <sys/mman.h>

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "base/hash.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/machine.h"
#include "guest/machine/translation/served.h"

namespace simclock::machine {
namespace {

using Kind = Instruction::Kind;

constexpr size_t kRememberedInstructions = 8192;

std::span<const ZydisDecodedOperand> operands_of(const Decoded& decoded) {
  return {decoded.operands.data(), decoded.instruction.operand_count};
}

void add_memory_operand(Instruction& instruction, const Decoded& decoded, const ZydisDecodedOperand& operand) {
  if (operand.mem.base == ZYDIS_REGISTER_RIP) {
    instruction.rip_relative_at = decoded.instruction.raw.disp.offset;
  }
  const bool is_push_or_pop =
      operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN && operand.mem.base == ZYDIS_REGISTER_RSP;
  if (operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN || decoded.instruction.mnemonic == ZYDIS_MNEMONIC_NOP ||
      is_push_or_pop) {
    return;
  }
  if (operand.mem.type != ZYDIS_MEMOP_TYPE_MEM || decoded.instruction.address_width != 64 ||
      decoded.instruction.mnemonic == ZYDIS_MNEMONIC_XLAT ||
      instruction.memory.size() == instruction.memory.capacity()) {
    instruction.reads_unknown_memory = true;
  } else {
    instruction.memory.push_back({MemoryPlace(decoded.instruction, operand), static_cast<uint16_t>(operand.size / 8)});
  }
}

Kind classify_branch(Instruction& instruction, const Decoded& decoded) {
  const ZydisDecodedOperand& operand = decoded.operands[0];
  const ZydisInstructionCategory category = decoded.instruction.meta.category;
  const int64_t immediate = decoded.instruction.raw.imm[0].value.s;
  if (instruction.reads_unknown_memory) {
    return Kind::kUnsteppable;
  }
  if (category == ZYDIS_CATEGORY_RET) {
    instruction.distance = immediate & 0xffff;
    return Kind::kReturn;
  }
  if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
    instruction.target = &Registers::rip;
    instruction.distance = immediate + instruction.size;
  } else if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
    instruction.target = word_of(operand.reg.value);
  }
  if (category != ZYDIS_CATEGORY_COND_BR) {
    return category == ZYDIS_CATEGORY_CALL ? Kind::kCall : Kind::kJump;
  }
  constexpr uint8_t kFirstCounterJump = 0xe0;
  instruction.condition = decoded.instruction.opcode & 0xf;
  instruction.steps_in_place = decoded.instruction.opcode >= kFirstCounterJump;
  return Kind::kConditionalJump;
}

Kind classify(Instruction& instruction, const Decoded& decoded) {
  const auto& meta = decoded.instruction.meta;
  const bool is_near_eip = std::ranges::any_of(operands_of(decoded), [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.base == ZYDIS_REGISTER_EIP;
  });
  if (decoded.instruction.mnemonic == ZYDIS_MNEMONIC_IRETQ) {
    return Kind::kInterruptReturn;
  }
  if (translation::is_served(decoded) || meta.category == ZYDIS_CATEGORY_SYSCALL || decoded.uses_avx512() ||
      is_near_eip) {
    return Kind::kUnsteppable;
  }
  if (meta.branch_type != ZYDIS_BRANCH_TYPE_NONE) {
    return classify_branch(instruction, decoded);
  }
  // The x87 unit records its instructions' addresses, and a repeated string instruction is many steps.
  instruction.steps_in_place = meta.category == ZYDIS_CATEGORY_STRINGOP || is_x87(decoded.instruction);
  if ((decoded.operands[0].actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0) {
    instruction.stored_x87_site = translation::x87_site_in(decoded.instruction);
  }
  return !instruction.stored_x87_site.empty() && instruction.memory.empty() ? Kind::kUnsteppable : Kind::kMovable;
}

// Of a guest's memory, only the stack is sure to be there.
bool cannot_fault(const Decoded& decoded) {
  static constexpr std::array kSimple{
      ZYDIS_MNEMONIC_MOV,    ZYDIS_MNEMONIC_MOVSXD, ZYDIS_MNEMONIC_MOVZX, ZYDIS_MNEMONIC_LEA, ZYDIS_MNEMONIC_CMP,
      ZYDIS_MNEMONIC_TEST,   ZYDIS_MNEMONIC_ADD,    ZYDIS_MNEMONIC_SUB,   ZYDIS_MNEMONIC_AND, ZYDIS_MNEMONIC_OR,
      ZYDIS_MNEMONIC_XOR,    ZYDIS_MNEMONIC_NEG,    ZYDIS_MNEMONIC_SHL,   ZYDIS_MNEMONIC_SHR, ZYDIS_MNEMONIC_SAR,
      ZYDIS_MNEMONIC_LFENCE, ZYDIS_MNEMONIC_MFENCE, ZYDIS_MNEMONIC_SFENCE};
  const auto is_safe = [](const ZydisDecodedOperand& operand) {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) {
      return operand.type != ZYDIS_OPERAND_TYPE_REGISTER || operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN ||
             word_of(operand.reg.value) != nullptr;
    }
    return operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN ||
           (operand.mem.base == ZYDIS_REGISTER_RSP && operand.mem.index == ZYDIS_REGISTER_NONE &&
            operand.mem.segment == ZYDIS_REGISTER_SS && operand.id != 0);
  };
  return std::ranges::count(kSimple, decoded.instruction.mnemonic) > 0 &&
         std::ranges::all_of(operands_of(decoded), is_safe);
}

Instruction describe(const Instruction::Code& code) {
  Instruction instruction{.code = code, .size = 1};
  const std::optional<Decoded> decoded = Decoded::from(code);
  if (!decoded) {
    return instruction;
  }
  instruction.size = decoded->instruction.length;
  for (const ZydisDecodedOperand& operand : operands_of(*decoded)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      add_memory_operand(instruction, *decoded, operand);
    }
  }
  instruction.kind = classify(instruction, *decoded);
  instruction.is_harmless = instruction.kind == Kind::kMovable && cannot_fault(*decoded);
  return instruction;
}

const Instruction& remember(const Instruction::Code& code) {
  const Machine::WorkerScope scope;
  static std::vector<Instruction> remembered(kRememberedInstructions);
  Instruction& entry = remembered[hash64(code) % remembered.size()];
  if (entry.size == 0 || entry.code != code) {
    entry = describe(code);
  }
  return entry;
}

}  // namespace

bool is_code(const AddressSpace& space, uint64_t address) {
  const Region* region = space.regions().find(address);
  return region != nullptr && (region->protection & PROT_EXEC) != 0;
}

const Instruction* Instruction::at(const AddressSpace& space, uint64_t address) {
  Code code{};
  const uint64_t last = address + code.size() - 1;
  const size_t size = page_floor(last) <= address || is_code(space, last) ? code.size() : page_floor(last) - address;
  if (!is_code(space, address) || !simclock_copy(code.data(), reinterpret_cast<const void*>(address), size)) {
    return nullptr;
  }
  const Instruction& instruction = remember(code);
  return instruction.size <= size ? &instruction : nullptr;
}

std::optional<Instruction::Code> Instruction::moved(uint64_t from, uint64_t to) const {
  Code copy = code;
  if (rip_relative_at == 0) {
    return copy;
  }
  const auto displacement = static_cast<int64_t>(load<int32_t>(&copy[rip_relative_at]) + from - to);
  copy_bytes(bytes_of(static_cast<int32_t>(displacement)), &copy[rip_relative_at]);
  return displacement == static_cast<int32_t>(displacement) ? std::optional{copy} : std::nullopt;
}

bool Instruction::condition_holds(uint64_t flags) const {
  const auto flag = [&](int bit) { return (flags >> bit & 1) != 0; };
  const bool carry = flag(0), parity = flag(2), zero = flag(6), sign = flag(7), overflow = flag(11);
  const std::array tests{
      overflow, carry, zero, carry || zero, sign, parity, sign != overflow, zero || sign != overflow};
  return tests[condition / 2] != (condition % 2 != 0);
}

}  // namespace simclock::machine
