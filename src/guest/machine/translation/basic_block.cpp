#include "guest/machine/translation/basic_block.h"

#include <sys/mman.h>

#include <algorithm>
#include <span>

#include "guest/machine/pricing/block_price.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/translation/served.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine::translation {
namespace {

using Kind = GuestInstruction::Kind;

std::optional<BasicBlock::FetchFault> try_fetch(const AddressSpace& space, uint64_t address) {
  const Region* region = space.regions().find(address);
  if (region == nullptr || (region->protection & PROT_EXEC) == 0) {
    return BasicBlock::FetchFault{address, false};
  }
  if (region->file && !UserBytes{address}.read()) {
    return BasicBlock::FetchFault{address, true};
  }
  return std::nullopt;
}

ByteView code_between(uint64_t address, uint64_t limit) {
  return {reinterpret_cast<const uint8_t*>(address), std::min(limit - address, kLongestInstruction)};
}

bool runs_past(ByteView code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction;
  return ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(), code.size(), &instruction) ==
         ZYDIS_STATUS_NO_MORE_DATA;
}

uint8_t number_of(ZydisRegister name) {
  if (name < ZYDIS_REGISTER_AL || name > ZYDIS_REGISTER_R15) {
    return kNoRegister;
  }
  return ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name) - ZYDIS_REGISTER_RAX;
}

uint16_t bit_of(ZydisRegister name) { return number_of(name) == kNoRegister ? 0 : 1 << number_of(name); }

// Others leave some flags undefined, and some CPUs then leave those as they were.
uint16_t flags_surely_set(ZydisMnemonic mnemonic) {
  constexpr uint16_t kCarryFlag = 1;
  switch (mnemonic) {
    case ZYDIS_MNEMONIC_ADD:
    case ZYDIS_MNEMONIC_ADC:
    case ZYDIS_MNEMONIC_SUB:
    case ZYDIS_MNEMONIC_SBB:
    case ZYDIS_MNEMONIC_CMP:
    case ZYDIS_MNEMONIC_NEG:
    case ZYDIS_MNEMONIC_AND:
    case ZYDIS_MNEMONIC_OR:
    case ZYDIS_MNEMONIC_XOR:
    case ZYDIS_MNEMONIC_TEST:
    case ZYDIS_MNEMONIC_XADD:
    case ZYDIS_MNEMONIC_CMPXCHG:
    case ZYDIS_MNEMONIC_POPCNT:
    case ZYDIS_MNEMONIC_PTEST:
    case ZYDIS_MNEMONIC_VPTEST:
    case ZYDIS_MNEMONIC_COMISS:
    case ZYDIS_MNEMONIC_COMISD:
    case ZYDIS_MNEMONIC_UCOMISS:
    case ZYDIS_MNEMONIC_UCOMISD:
    case ZYDIS_MNEMONIC_VCOMISS:
    case ZYDIS_MNEMONIC_VCOMISD:
    case ZYDIS_MNEMONIC_VUCOMISS:
    case ZYDIS_MNEMONIC_VUCOMISD:
      return kStatusFlags;
    case ZYDIS_MNEMONIC_INC:
    case ZYDIS_MNEMONIC_DEC:
      return kStatusFlags & ~kCarryFlag;
    default:
      return 0;
  }
}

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

void note_rip_relative(GuestInstruction& result, const Decoded& decoded) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  const auto& raw = instruction.raw;
  result.modrm_at = raw.modrm.offset;
  result.distance = static_cast<int32_t>(raw.disp.value);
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
  const ZydisDecodedOperand& first = decoded.operands[0];
  constexpr std::array kLoads{ZYDIS_MNEMONIC_MOV, ZYDIS_MNEMONIC_LEA, ZYDIS_MNEMONIC_MOVZX, ZYDIS_MNEMONIC_MOVSX,
                              ZYDIS_MNEMONIC_MOVSXD};
  if (first.type == ZYDIS_OPERAND_TYPE_REGISTER && first.size >= 32 &&
      std::ranges::count(kLoads, instruction.mnemonic) > 0) {
    result.overwritten = number_of(first.reg.value);
  }
  result.only_computes_address = instruction.mnemonic == ZYDIS_MNEMONIC_LEA;
}

void note_operands(GuestInstruction& result, const Decoded& decoded) {
  for (const ZydisDecodedOperand& operand : std::span(decoded.operands.data(), decoded.instruction.operand_count)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
      result.registers |= bit_of(operand.reg.value);
      result.is_wide |= operand.reg.value >= ZYDIS_REGISTER_K0 && operand.reg.value <= ZYDIS_REGISTER_K7;
    } else if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      result.registers |= bit_of(operand.mem.base) | bit_of(operand.mem.index);
      if (operand.mem.base == ZYDIS_REGISTER_RIP || operand.mem.base == ZYDIS_REGISTER_EIP) {
        note_rip_relative(result, decoded);
      }
    }
  }
  result.is_wide |= decoded.instruction.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX;
}

void note_pointer(GuestInstruction& result, const ZydisDecodedOperand& operand) {
  GuestInstruction::Pointer& pointer = result.pointer;
  if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
    pointer.base = number_of(operand.reg.value);
    return;
  }
  pointer.in_memory = true;
  pointer.segment = operand.mem.segment == ZYDIS_REGISTER_FS ? 'f' : operand.mem.segment == ZYDIS_REGISTER_GS ? 'g' : 0;
  pointer.base = number_of(operand.mem.base);
  pointer.index = number_of(operand.mem.index);
  pointer.scale = std::max<uint8_t>(operand.mem.scale, 1);
  result.distance = static_cast<int32_t>(operand.mem.disp.value);
}

void describe(GuestInstruction& result, const Decoded& decoded) {
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  result.size = instruction.length;
  result.kind = kind_of(decoded);
  result.operation = Operation::of(instruction, decoded.operands.data());
  result.flags_read = instruction.cpu_flags != nullptr ? instruction.cpu_flags->tested & kStatusFlags : 0;
  result.flags_set = flags_surely_set(instruction.mnemonic);
  result.pointer.narrow = instruction.address_width == 32;
  note_operands(result, decoded);
  switch (result.kind) {
    case Kind::kString:
      result.copied_bytes = instruction.cpu_flags->modified != 0 ? 0 : instruction.operand_width / 8;
      break;
    case Kind::kConditionalJump:
      result.condition = instruction.opcode & 0xf;
      [[fallthrough]];
    case Kind::kJump:
    case Kind::kCounterJump:
    case Kind::kCall:
    case Kind::kReturn:
      result.distance = static_cast<int32_t>(instruction.raw.imm[0].value.s);
      break;
    case Kind::kIndirectJump:
    case Kind::kIndirectCall:
      note_pointer(result, decoded.operands[0]);
      break;
    default:
      break;
  }
}

// A clock read that stops is repeated, and whether it stops depends on where a grant ends.
bool reads_clock(const Decoded& decoded) {
  const Telltale telltale = telltale_of(decoded.instruction);
  return telltale == Telltale::kRdtsc || telltale == Telltale::kRdtscp;
}

}  // namespace

bool BasicBlock::decode(const AddressSpace& space, uint64_t address, size_t most) {
  instructions.clear();
  uint64_t limit = page_floor(address) + kPageSize;
  std::optional<FetchFault> unfetched = try_fetch(space, address);
  if (!unfetched && limit - address < kLongestInstruction && runs_past(code_between(address, limit))) {
    unfetched = try_fetch(space, limit);
    limit += kPageSize;
    most = 1;
  }
  if (unfetched) {
    fault = *unfetched;
    return false;
  }
  in_vdso = space.slot().vdso().contains(address);
  BlockPrice total;
  do {
    const ByteView code = code_between(address, limit);
    const std::optional<Decoded> decoded = Decoded::from(code);
    if (!decoded && !instructions.empty()) {
      break;
    }
    GuestInstruction& next = instructions.emplace_back(
        GuestInstruction{.address = address, .size = static_cast<uint8_t>(code.size()), .kind = Kind::kServed});
    if (decoded) {
      describe(next, *decoded);
      if (!in_vdso && (next.kind != Kind::kServed || !reads_clock(*decoded))) {
        total.add(next.operation);
      }
    }
    // The vDSO reads the count from memory, where it is while the guest has r11.
    next.registers |= in_vdso ? bit_of(ZYDIS_REGISTER_R11) : 0;
    std::copy_n(code.data(), next.size, next.code.data());
    address = next.end();
  } while (!instructions.back().ends_block() && instructions.size() < most && address < limit);
  if (GuestInstruction& last = instructions.back(); in_vdso && last.kind == Kind::kIndirectJump) {
    last.kind = last.target() + sizeof(uint64_t) == space.slot().vdso().end ? Kind::kVdsoClockRead : Kind::kVdsoCall;
  }
  price = total.total();
  return true;
}

bool BasicBlock::ignores_flags() const {
  uint16_t unset = kStatusFlags;
  for (const GuestInstruction& instruction : instructions) {
    if ((instruction.flags_read & unset) != 0) {
      return false;
    }
    if ((unset &= ~instruction.flags_set) == 0) {
      return true;
    }
  }
  return false;
}

std::optional<Decoded> decode_again(const AddressSpace& space, uint64_t address) {
  const uint64_t limit = page_floor(address) + kPageSize;
  const bool may_go_on = limit - address < kLongestInstruction && !try_fetch(space, limit);
  return Decoded::from(code_between(address, may_go_on ? limit + kPageSize : limit));
}

}  // namespace simclock::machine::translation
