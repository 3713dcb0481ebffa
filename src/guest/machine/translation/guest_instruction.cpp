#include "guest/machine/translation/guest_instruction.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <tuple>

#include "guest/machine/telltales/telltale.h"
#include "guest/machine/translation/memory_use.h"
#include "guest/machine/translation/served.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {
namespace {

using Kind = GuestInstruction::Kind;

uint8_t number_of(ZydisRegister name) {
  if (name < ZYDIS_REGISTER_AL || name > ZYDIS_REGISTER_R15) {
    return kNoRegister;
  }
  return ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name) - ZYDIS_REGISTER_RAX;
}

uint16_t bit_of(ZydisRegister name) { return number_of(name) == kNoRegister ? 0 : 1 << number_of(name); }

Kind kind_of(const Decoded& decoded) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  if (is_served(decoded)) {
    return Kind::kServed;
  }
  if (!x87_site_in(instruction).empty()) {
    return Kind::kStoresX87Site;
  }
  const bool is_direct = decoded.operands[0].type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_NOP:
    case ZYDIS_MNEMONIC_ENDBR64:
    case ZYDIS_MNEMONIC_PAUSE:
      return Kind::kIdle;
    case ZYDIS_MNEMONIC_SYSCALL:
      return Kind::kSyscall;
    case ZYDIS_MNEMONIC_JMP:
      return is_direct ? Kind::kJump : Kind::kIndirectJump;
    case ZYDIS_MNEMONIC_CALL:
      return is_direct ? Kind::kCall : Kind::kIndirectCall;
    case ZYDIS_MNEMONIC_RET:
      return Kind::kReturn;
    case ZYDIS_MNEMONIC_LOOP:
    case ZYDIS_MNEMONIC_LOOPE:
    case ZYDIS_MNEMONIC_LOOPNE:
    case ZYDIS_MNEMONIC_JRCXZ:
    case ZYDIS_MNEMONIC_JECXZ:
      return Kind::kCounterJump;
    default:
      break;
  }
  if (instruction.meta.category == ZYDIS_CATEGORY_COND_BR) {
    return Kind::kConditionalJump;
  }
  constexpr uint8_t kRep = 0xf3, kRepne = 0xf2;
  const bool repeats =
      instruction.meta.category == ZYDIS_CATEGORY_STRINGOP &&
      std::ranges::any_of(std::span(instruction.raw.prefixes, instruction.raw.prefix_count),
                          [](const auto& prefix) { return prefix.value == kRep || prefix.value == kRepne; });
  return repeats ? Kind::kString : Kind::kPlain;
}

GuestInstruction::X87Site x87_site_after(const ZydisDecodedInstruction& instruction) {
  using enum GuestInstruction::X87Site;
  constexpr std::array kControls{ZYDIS_MNEMONIC_FNCLEX,       ZYDIS_MNEMONIC_FLDCW,        ZYDIS_MNEMONIC_FNSTCW,
                                 ZYDIS_MNEMONIC_FNSTSW,       ZYDIS_MNEMONIC_FENI8087_NOP, ZYDIS_MNEMONIC_FDISI8087_NOP,
                                 ZYDIS_MNEMONIC_FSETPM287_NOP};
  if (instruction.mnemonic == ZYDIS_MNEMONIC_FNINIT) {
    return kCleared;
  }
  const bool is_control = std::ranges::count(kControls, instruction.mnemonic) > 0 || !x87_site_in(instruction).empty();
  return is_x87(instruction) && !is_control ? kSet : kKept;
}

GuestInstruction::Flags flags_before(const Decoded& decoded) {
  using enum GuestInstruction::Flags;
  const bool uses_memory =
      decoded.operands[0].type == ZYDIS_OPERAND_TYPE_MEMORY || decoded.operands[1].type == ZYDIS_OPERAND_TYPE_MEMORY;
  switch (decoded.instruction.mnemonic) {
    case ZYDIS_MNEMONIC_CMP:
    case ZYDIS_MNEMONIC_TEST:
      return uses_memory ? kReplacedUnlessItFaults : kReplaced;
    case ZYDIS_MNEMONIC_ADD:
    case ZYDIS_MNEMONIC_SUB:
    case ZYDIS_MNEMONIC_AND:
    case ZYDIS_MNEMONIC_OR:
    case ZYDIS_MNEMONIC_XOR:
      return uses_memory ? kNeeded : kReplaced;
    default:
      return kNeeded;
  }
}

GuestInstruction::Stack use_of_stack(const Decoded& decoded) {
  using enum GuestInstruction::Stack;
  const ZydisDecodedOperand& first = decoded.operands[0];
  const auto is_stack_pointer = [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && bit_of(operand.reg.value) == bit_of(ZYDIS_REGISTER_RSP);
  };
  if (first.type == ZYDIS_OPERAND_TYPE_REGISTER && first.size == 64) {
    if (decoded.instruction.mnemonic == ZYDIS_MNEMONIC_POP && !is_stack_pointer(first)) {
      return kPopsRegister;
    }
    if (decoded.instruction.mnemonic == ZYDIS_MNEMONIC_ADD && is_stack_pointer(first) &&
        decoded.operands[1].type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
      return kRaisedByDistance;
    }
  }
  const bool may_matter = std::ranges::any_of(decoded.operands, [&](const ZydisDecodedOperand& operand) {
    return is_stack_pointer(operand) ||
           (operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.type != ZYDIS_MEMOP_TYPE_AGEN);
  });
  return may_matter ? kUnknown : kKept;
}

void note_rip_relative(GuestInstruction& result, const Decoded& decoded) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  const auto& raw = instruction.raw;
  result.modrm_at = raw.modrm.offset;
  using enum GuestInstruction::Prefix;
  if (instruction.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX) {
    std::tie(result.prefix, result.prefix_at) = std::pair{kLong, raw.evex.offset};
  } else if (instruction.encoding == ZYDIS_INSTRUCTION_ENCODING_XOP) {
    std::tie(result.prefix, result.prefix_at) = std::pair{kLong, raw.xop.offset};
  } else if (instruction.encoding == ZYDIS_INSTRUCTION_ENCODING_VEX) {
    std::tie(result.prefix, result.prefix_at) = std::pair{raw.vex.size == 3 ? kLong : kShortVex, raw.vex.offset};
  } else if ((instruction.attributes & ZYDIS_ATTRIB_HAS_REX) != 0) {
    std::tie(result.prefix, result.prefix_at) = std::pair{kRex, raw.rex.offset};
  } else {
    const bool uses_high_byte = std::ranges::any_of(decoded.operands, [](const ZydisDecodedOperand& operand) {
      return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value >= ZYDIS_REGISTER_AH &&
             operand.reg.value <= ZYDIS_REGISTER_BH;
    });
    std::tie(result.prefix, result.prefix_at) = std::pair{uses_high_byte ? kForbidden : kNone, raw.prefix_count};
  }
  if (instruction.length == kLongestInstruction && (result.prefix == kNone || result.prefix == kShortVex)) {
    result.prefix = kForbidden;
  }
  result.only_computes_address = instruction.mnemonic == ZYDIS_MNEMONIC_LEA;
}

uint8_t register_overwritten_by(const Decoded& decoded) {
  const ZydisDecodedOperand &to = decoded.operands[0], &from = decoded.operands[1];
  if (to.type != ZYDIS_OPERAND_TYPE_REGISTER || to.size < 32) {
    return kNoRegister;
  }
  const uint16_t read = from.type == ZYDIS_OPERAND_TYPE_REGISTER ? bit_of(from.reg.value)
                        : from.type == ZYDIS_OPERAND_TYPE_MEMORY ? bit_of(from.mem.base) | bit_of(from.mem.index)
                                                                 : 0;
  const bool reads_it = (read & bit_of(to.reg.value)) != 0;
  constexpr std::array kLoads{ZYDIS_MNEMONIC_MOV, ZYDIS_MNEMONIC_LEA, ZYDIS_MNEMONIC_MOVZX, ZYDIS_MNEMONIC_MOVSX,
                              ZYDIS_MNEMONIC_MOVSXD};
  const ZydisMnemonic mnemonic = decoded.instruction.mnemonic;
  const bool overwrites = reads_it ? mnemonic == ZYDIS_MNEMONIC_XOR && from.type == ZYDIS_OPERAND_TYPE_REGISTER
                                   : std::ranges::count(kLoads, mnemonic) > 0;
  return overwrites ? number_of(to.reg.value) : kNoRegister;
}

void note_operands(GuestInstruction& result, const Decoded& decoded) {
  for (const ZydisDecodedOperand& operand : std::span(decoded.operands.data(), decoded.instruction.operand_count)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
      result.registers |= bit_of(operand.reg.value);
      result.written_registers |=
          (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0 ? bit_of(operand.reg.value) : 0;
    } else if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      result.registers |= bit_of(operand.mem.base) | bit_of(operand.mem.index);
      if (operand.mem.base == ZYDIS_REGISTER_RIP || operand.mem.base == ZYDIS_REGISTER_EIP) {
        note_rip_relative(result, decoded);
      }
    }
  }
  // Their translations use it, even with no prefix.
  result.registers |= decoded.instruction.meta.category == ZYDIS_CATEGORY_STRINGOP ? bit_of(ZYDIS_REGISTER_RCX) : 0;
  result.overwritten = register_overwritten_by(decoded);
  result.is_wide = decoded.uses_avx512();
}

void note_reach(GuestInstruction& result, const Decoded& decoded) {
  const ZydisDecodedOperand &first = decoded.operands[0], &second = decoded.operands[1];
  const auto sets_stack = [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && bit_of(operand.reg.value) == bit_of(ZYDIS_REGISTER_RSP) &&
           (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
  };
  const ZydisMnemonic mnemonic = decoded.instruction.mnemonic;
  const bool adds_constant = (mnemonic == ZYDIS_MNEMONIC_ADD || mnemonic == ZYDIS_MNEMONIC_SUB) && sets_stack(first) &&
                             second.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
  // `leave` has the frame pointer checked before it takes that.
  result.loads_stack_pointer =
      !adds_constant &&
      std::ranges::any_of(std::span(decoded.operands.data(), decoded.instruction.operand_count_visible), sets_stack);
  result.has_displacement = decoded.instruction.raw.disp.size != 0;
  for (const MemoryUse& use : MemoryUse::all_of(decoded)) {
    using enum GuestInstruction::Reach;
    const auto pointer = GuestInstruction::Pointer::of(use.operand);
    const ZydisRegister base = use.operand.mem.base;
    const bool is_named = use.operand.visibility == ZYDIS_OPERAND_VISIBILITY_EXPLICIT;
    const bool is_usual = !use.is_narrow && !use.is_conditional && use.bit_offset == ZYDIS_REGISTER_NONE &&
                          decoded.instruction.raw.disp.size != 64 &&
                          (base != ZYDIS_REGISTER_RIP || pointer.segment == 0);
    if ((base == ZYDIS_REGISTER_RSP && !is_named) || (base == ZYDIS_REGISTER_RIP && is_usual)) {
      continue;
    }
    result.reach = is_usual && result.reach == kNone ? kAtPointer : kOther;
    result.pointer = pointer;
    result.has_bit_offset |= use.bit_offset != ZYDIS_REGISTER_NONE;
  }
}

void describe(GuestInstruction& result, const Decoded& decoded) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  result.size = instruction.length;
  result.kind = kind_of(decoded);
  result.operation = Operation::of(instruction, decoded.operands.data());
  const Telltale telltale = telltale_of(instruction);
  result.is_free = telltale == Telltale::kRdtsc || telltale == Telltale::kRdtscp;
  result.x87_site = x87_site_after(instruction);
  result.flags = flags_before(decoded);
  result.stack = use_of_stack(decoded);
  result.is_pause = instruction.mnemonic == ZYDIS_MNEMONIC_PAUSE;
  if (result.is_pause) {
    // It is paid for apart, or waiting for a lock would thin the correction of the work that is done under it.
    result.operation = {.issue = 1};
  }
  note_operands(result, decoded);
  note_reach(result, decoded);
  switch (result.kind) {
    case Kind::kString:
      result.copied_bytes = instruction.cpu_flags->modified != 0 ? 0 : instruction.operand_width / 8;
      break;
    case Kind::kConditionalJump:
      result.condition = instruction.opcode & 0xf;
      break;
    case Kind::kIndirectJump:
    case Kind::kIndirectCall:
      result.pointer = GuestInstruction::Pointer::of(decoded.operands[0]);
      break;
    default:
      break;
  }
  result.pointer.narrow = instruction.address_width == 32;
}

// The bytes before any displacement or immediate. They decide the rest, unless an immediate names a register.
size_t size_of_head(const Decoded& decoded) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  const bool is_all_head =
      instruction.encoding == ZYDIS_INSTRUCTION_ENCODING_3DNOW ||
      std::ranges::count(decoded.operands, ZYDIS_OPERAND_ENCODING_IS4, &ZydisDecodedOperand::encoding) > 0;
  if (instruction.raw.disp.size != 0 && !is_all_head) {
    return instruction.raw.disp.offset;
  }
  return instruction.raw.imm[0].size != 0 && !is_all_head ? instruction.raw.imm[0].offset : instruction.length;
}

// It is described with its numbers zeroed, so that it cannot matter which instruction of its form was met first.
std::optional<InstructionForm> form_of(ByteView bytes) {
  const std::optional<Decoded> decoded = Decoded::from(bytes);
  if (!decoded) {
    return std::nullopt;
  }
  const auto& raw = decoded->instruction.raw;
  InstructionForm form;
  form.instruction.head_size = size_of_head(*decoded);
  form.number_size = (raw.disp.size != 0 ? raw.disp.size : raw.imm[0].size) / 8;
  form.number_at = raw.disp.size != 0 ? raw.disp.offset : raw.imm[0].offset;
  std::copy_n(bytes.data(), form.instruction.head_size, form.instruction.code.data());
  describe(form.instruction, Decoded::from(form.instruction.code).value_or(*decoded));
  return form;
}

// Null if the bytes are no instruction. It lasts until the next is learnt.
const InstructionForm* learn_form(ByteView bytes, FormTable* forms) {
  thread_local std::optional<InstructionForm> latest;
  latest = form_of(bytes);
  if (latest && forms != nullptr) {
    forms->add(*latest);
  }
  return latest ? &*latest : nullptr;
}

}  // namespace

GuestInstruction::Pointer GuestInstruction::Pointer::of(const ZydisDecodedOperand& operand) {
  Pointer pointer;
  if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
    pointer.base = number_of(operand.reg.value);
    return pointer;
  }
  pointer.in_memory = true;
  pointer.segment = operand.mem.segment == ZYDIS_REGISTER_FS ? 'f' : operand.mem.segment == ZYDIS_REGISTER_GS ? 'g' : 0;
  pointer.base = number_of(operand.mem.base);
  pointer.index = number_of(operand.mem.index);
  pointer.scale = std::max<uint8_t>(operand.mem.scale, 1);
  return pointer;
}

std::optional<int32_t> GuestInstruction::popped_bytes() const {
  constexpr int32_t kLargestFrame = 1 << 20;
  if (stack == Stack::kUnknown || (stack == Stack::kRaisedByDistance && (distance < 0 || distance > kLargestFrame))) {
    return std::nullopt;
  }
  return stack == Stack::kKept ? 0 : stack == Stack::kPopsRegister ? 8 : distance;
}

bool GuestInstruction::decode(ByteView bytes, uint64_t at) {
  FormTable* const forms = Translations::forms();
  const InstructionForm* form = forms != nullptr ? forms->find(bytes) : nullptr;
  form = form != nullptr ? form : learn_form(bytes, forms);
  if (form == nullptr || form->instruction.size > bytes.size()) {
    return false;
  }
  *this = form->instruction;
  address = at;
  if (bytes.size() == code.size()) [[likely]] {
    std::memcpy(code.data(), bytes.data(), code.size());
  } else {
    std::ranges::copy(bytes, code.begin());
  }
  const uint8_t* number = &code[form->number_at];
  distance = form->number_size == 1   ? load<int8_t>(number)
             : form->number_size == 2 ? load<int16_t>(number)
             : form->number_size == 4 ? load<int32_t>(number)
                                      : 0;
  return true;
}

}  // namespace simclock::machine::translation
