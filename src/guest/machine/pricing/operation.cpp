#include "guest/machine/pricing/operation.h"

#include <algorithm>
#include <span>
#include <string_view>

namespace simclock::machine {
namespace {

constexpr int kFirstVector = 16;
constexpr int kFlags = 48;
constexpr int kOtherState = 49;

// In cycles. These are round figures for a recent server core, which starts up to eight instructions in each.
struct Timing {
  double issue;
  double latency;
};

constexpr Timing kRenamed{0.125, 0};
constexpr Timing kSimple{0.125, 1};
constexpr Timing kMultiply{0.375, 3};
constexpr Timing kDivide{6, 14};
constexpr Timing kVector{0.25, 1.5};
constexpr Timing kFloating{0.25, 3};
constexpr Timing kLongVector{0.5, 4};
constexpr Timing kFloatingDivide{4, 13};
constexpr Timing kMicrocoded{16, 20};
constexpr Timing kVerySlow{64, 64};
constexpr Timing kFullFence{80, 1};
constexpr Timing kRandom{128, 128};
constexpr double kStoreOrBranchIssue = 0.25;

RegisterSet bit_of(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  switch (ZydisRegisterGetClass(whole != ZYDIS_REGISTER_NONE ? whole : name)) {
    case ZYDIS_REGCLASS_GPR64:
      // The stack engine keeps the stack pointer out of chains.
      return whole == ZYDIS_REGISTER_RSP ? 0 : RegisterSet{1} << ZydisRegisterGetId(whole);
    case ZYDIS_REGCLASS_ZMM:
      return RegisterSet{1} << (kFirstVector + ZydisRegisterGetId(whole));
    case ZYDIS_REGCLASS_X87:
    case ZYDIS_REGCLASS_MMX:
      return RegisterSet{1} << kOtherState;
    default:
      return 0;
  }
}

bool has_floating_elements(const ZydisDecodedOperand& operand) {
  return operand.element_type == ZYDIS_ELEMENT_TYPE_FLOAT32 || operand.element_type == ZYDIS_ELEMENT_TYPE_FLOAT64;
}

// There are hundreds of these, and their names say what they do.
Timing vector_timing(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand& result) {
  const std::string_view name = ZydisMnemonicGetString(instruction.mnemonic);
  const auto is_any = [&](std::initializer_list<std::string_view> parts) {
    return std::ranges::any_of(parts, [&](std::string_view part) { return name.find(part) != name.npos; });
  };
  if (is_any({"div", "sqrt"})) {
    return kFloatingDivide;
  }
  if (is_any({"gather", "scatter"})) {
    return kMicrocoded;
  }
  if (is_any({"clmul", "str"})) {
    return {2, 5};
  }
  if (is_any({"aes", "sha", "fm", "fnm", "cvt", "perm", "madd", "mul", "movmsk"})) {
    return kLongVector;
  }
  return has_floating_elements(result) && is_any({"add", "sub", "comi", "round"}) ? kFloating : kVector;
}

Timing timing_by_name(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand* operands) {
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_MOV:
    case ZYDIS_MNEMONIC_MOVZX:
    case ZYDIS_MNEMONIC_NOP:
    case ZYDIS_MNEMONIC_ENDBR64:
    case ZYDIS_MNEMONIC_PUSH:
    case ZYDIS_MNEMONIC_POP:
      return kRenamed;
    case ZYDIS_MNEMONIC_MUL:
    case ZYDIS_MNEMONIC_IMUL:
    case ZYDIS_MNEMONIC_MULX:
    case ZYDIS_MNEMONIC_CRC32:
    case ZYDIS_MNEMONIC_PDEP:
    case ZYDIS_MNEMONIC_PEXT:
    case ZYDIS_MNEMONIC_BSF:
    case ZYDIS_MNEMONIC_BSR:
    case ZYDIS_MNEMONIC_SHLD:
    case ZYDIS_MNEMONIC_SHRD:
      return kMultiply;
    case ZYDIS_MNEMONIC_DIV:
    case ZYDIS_MNEMONIC_IDIV:
      return kDivide;
    case ZYDIS_MNEMONIC_MFENCE:
      return kFullFence;
    case ZYDIS_MNEMONIC_RDRAND:
    case ZYDIS_MNEMONIC_RDSEED:
      return kRandom;
    case ZYDIS_MNEMONIC_LFENCE:
    case ZYDIS_MNEMONIC_PUSHFQ:
    case ZYDIS_MNEMONIC_POPFQ:
    case ZYDIS_MNEMONIC_LDMXCSR:
    case ZYDIS_MNEMONIC_FLDCW:
      return kMicrocoded;
    case ZYDIS_MNEMONIC_PAUSE:
    case ZYDIS_MNEMONIC_CPUID:
    case ZYDIS_MNEMONIC_IRETQ:
    case ZYDIS_MNEMONIC_FXSAVE:
    case ZYDIS_MNEMONIC_FXSAVE64:
    case ZYDIS_MNEMONIC_FXRSTOR:
    case ZYDIS_MNEMONIC_FXRSTOR64:
    case ZYDIS_MNEMONIC_FSIN:
    case ZYDIS_MNEMONIC_FCOS:
    case ZYDIS_MNEMONIC_FSINCOS:
    case ZYDIS_MNEMONIC_FPTAN:
    case ZYDIS_MNEMONIC_FPATAN:
    case ZYDIS_MNEMONIC_FYL2X:
    case ZYDIS_MNEMONIC_F2XM1:
      return kVerySlow;
    case ZYDIS_MNEMONIC_FDIV:
    case ZYDIS_MNEMONIC_FDIVP:
    case ZYDIS_MNEMONIC_FDIVR:
    case ZYDIS_MNEMONIC_FDIVRP:
    case ZYDIS_MNEMONIC_FSQRT:
      return kDivide;
    default:
      break;
  }
  switch (instruction.meta.category) {
    case ZYDIS_CATEGORY_XSAVE:
    case ZYDIS_CATEGORY_XSAVEOPT:
      return kVerySlow;
    case ZYDIS_CATEGORY_X87_ALU:
      return {1, 5};
    case ZYDIS_CATEGORY_DATAXFER:
      return kSimple;
    default:
      break;
  }
  const bool is_vector = std::ranges::any_of(std::span(operands, instruction.operand_count), [](const auto& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && bit_of(operand.reg.value) >> kFirstVector != 0;
  });
  return is_vector ? vector_timing(instruction, operands[0]) : kSimple;
}

// `xor %eax, %eax` and its kin wait for nothing.
bool only_clears(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand* operands) {
  const int count = instruction.operand_count_visible;
  const std::string_view name = ZydisMnemonicGetString(instruction.mnemonic);
  return count >= 2 && (name.find("xor") != name.npos || name == "sub") &&
         operands[count - 1].type == ZYDIS_OPERAND_TYPE_REGISTER &&
         operands[count - 2].type == ZYDIS_OPERAND_TYPE_REGISTER &&
         operands[count - 1].reg.value == operands[count - 2].reg.value;
}

Operation::Branch branch_of(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand* operands) {
  using enum Operation::Branch;
  switch (instruction.meta.category) {
    case ZYDIS_CATEGORY_COND_BR:
      return kConditional;
    case ZYDIS_CATEGORY_RET:
      return kReturn;
    case ZYDIS_CATEGORY_CALL:
    case ZYDIS_CATEGORY_UNCOND_BR:
      return operands[0].type == ZYDIS_OPERAND_TYPE_IMMEDIATE ? kDirect : kIndirect;
    default:
      return kNone;
  }
}

Operation::Traffic traffic_of(const ZydisDecodedInstruction& instruction, bool stores, bool is_locked) {
  using Traffic = Operation::Traffic;
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_CLFLUSH:
    case ZYDIS_MNEMONIC_CLFLUSHOPT:
      return Traffic::kFlush;
    case ZYDIS_MNEMONIC_CLWB:
      return Traffic::kWriteBack;
    case ZYDIS_MNEMONIC_MASKMOVQ:
    case ZYDIS_MNEMONIC_MASKMOVDQU:
    case ZYDIS_MNEMONIC_VMASKMOVDQU:
    case ZYDIS_MNEMONIC_MOVDIRI:
    case ZYDIS_MNEMONIC_MOVDIR64B:
      return Traffic::kStreamingStore;
    case ZYDIS_MNEMONIC_SFENCE:
      return Traffic::kStoreFence;
    case ZYDIS_MNEMONIC_MFENCE:
      return Traffic::kFullFence;
    default:
      const std::string_view name = ZydisMnemonicGetString(instruction.mnemonic);
      return is_locked                                   ? Traffic::kStoreFence
             : stores && name.find("movnt") != name.npos ? Traffic::kStreamingStore
                                                         : Traffic::kNone;
  }
}

}  // namespace

Operation Operation::of(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand* operands) {
  Operation operation{.branch = branch_of(instruction, operands)};
  const bool touches_nothing =
      instruction.meta.category == ZYDIS_CATEGORY_WIDENOP || instruction.meta.category == ZYDIS_CATEGORY_PREFETCH;
  for (const ZydisDecodedOperand& operand : std::span(operands, touches_nothing ? 0 : instruction.operand_count)) {
    const bool is_read = (operand.actions & (ZYDIS_OPERAND_ACTION_MASK_READ | ZYDIS_OPERAND_ACTION_CONDWRITE)) != 0;
    const bool is_written = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
      operation.inputs |= is_read ? bit_of(operand.reg.value) : 0;
      operation.outputs |= is_written ? bit_of(operand.reg.value) : 0;
    } else if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      RegisterSet& users = operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN ? operation.inputs : operation.address_inputs;
      users |= bit_of(operand.mem.base) | bit_of(operand.mem.index);
      operation.loads |= (operand.actions & ZYDIS_OPERAND_ACTION_MASK_READ) != 0;
      operation.stores |= is_written;
    }
  }
  if (const ZydisAccessedFlags* flags = instruction.cpu_flags) {
    operation.inputs |= RegisterSet{flags->tested != 0} << kFlags;
    operation.outputs |= RegisterSet{(flags->modified | flags->set_0 | flags->set_1) != 0} << kFlags;
  }

  Timing timing = timing_by_name(instruction, operands);
  if (only_clears(instruction, operands)) {
    operation.inputs = 0;
    timing = kRenamed;
  }
  const bool is_locked = (instruction.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 ||
                         (instruction.mnemonic == ZYDIS_MNEMONIC_XCHG && operation.loads);
  if (is_locked || instruction.meta.category == ZYDIS_CATEGORY_STRINGOP) {
    timing = kMicrocoded;
  }
  const bool is_scarce = operation.stores || operation.branch != Branch::kNone;
  timing.issue = std::max(timing.issue, is_scarce ? kStoreOrBranchIssue : 0);
  operation.issue = static_cast<int32_t>(timing.issue * kWorkPerCycle);
  operation.traffic = traffic_of(instruction, operation.stores, is_locked);
  if (operation.traffic == Traffic::kStreamingStore) {
    operation.issue = static_cast<int32_t>(operands[0].size / 8 * kWorkPerStreamedByte);
  }
  operation.latency = static_cast<int32_t>(timing.latency * kWorkPerCycle);
  return operation;
}

}  // namespace simclock::machine
