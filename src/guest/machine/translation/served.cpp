#include "guest/machine/translation/served.h"

#include <signal.h>

#include <array>

#include "guest/machine/machine.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine::translation {
namespace {

constexpr uint64_t kDebugTrap = 1, kBreakpointTrap = 3, kOpcodeTrap = 6;

// Guests have only the one flat 64-bit mode, and fs and gs only as bases.
bool changes_segments(const Decoded& decoded) {
  const ZydisMnemonic mnemonic = decoded.instruction.mnemonic;
  const ZydisDecodedOperand& first = decoded.operands[0];
  return decoded.instruction.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR || mnemonic == ZYDIS_MNEMONIC_LFS ||
         mnemonic == ZYDIS_MNEMONIC_LGS ||
         ((mnemonic == ZYDIS_MNEMONIC_MOV || mnemonic == ZYDIS_MNEMONIC_POP) &&
          first.type == ZYDIS_OPERAND_TYPE_REGISTER &&
          (first.reg.value == ZYDIS_REGISTER_FS || first.reg.value == ZYDIS_REGISTER_GS));
}

std::optional<CaughtSignal> copy(MutableByteView bytes, uint64_t address, PageAccess access) {
  if (const std::optional<uint64_t> awaited = find_awaited_byte(address, bytes.size(), access)) {
    return page_fault(*awaited, access);
  }
  const Status copied = access == PageAccess::kLoad ? copy_from_user(bytes, address) : copy_to_user(address, bytes);
  return copied ? std::nullopt : std::optional{page_fault(address, access)};
}

std::optional<CaughtSignal> read_stack(MutableByteView to, const Registers& registers) {
  return copy(to, registers.rsp, PageAccess::kLoad);
}

// Within the one code segment that guests have. As on AMD's CPUs, a pointer in memory has at most 32 bits.
std::optional<CaughtSignal> branch_far(Registers& registers, const Decoded& decoded) {
  constexpr uint64_t kCodeSegment = 0x33;
  const ZydisDecodedInstruction& instruction = decoded.instruction;
  const bool returns = instruction.mnemonic == ZYDIS_MNEMONIC_RET;
  const size_t width = std::min(instruction.operand_width / 8, returns ? 8 : 4);
  std::array<uint8_t, 16> pointer{};
  const uint64_t place = returns ? registers.rsp : MemoryPlace(instruction, decoded.operands[0]).address(registers);
  if (const auto fault = copy({pointer.data(), width + sizeof(uint16_t)}, place, PageAccess::kLoad)) {
    return fault;
  }
  const uint64_t target = load<uint64_t>(pointer.data()) & UINT64_MAX >> (64 - 8 * width);
  if (load<uint16_t>(&pointer[width]) != kCodeSegment || !is_canonical(target)) {
    return protection_fault();
  }
  if (instruction.mnemonic == ZYDIS_MNEMONIC_CALL) {
    const uint64_t next = registers.rip + instruction.length;
    std::ranges::copy(bytes_of(next), pointer.begin());
    std::ranges::copy(bytes_of(kCodeSegment), &pointer[width]);
    if (const auto fault = copy({pointer.data(), 2 * width}, registers.rsp - 2 * width, PageAccess::kStore)) {
      return fault;
    }
    registers.rsp -= 2 * width;
  } else if (returns) {
    registers.rsp += 2 * width + instruction.raw.imm[0].value.u;
  }
  registers.rip = target;
  return std::nullopt;
}

std::optional<CaughtSignal> pop_flags(Registers& registers, size_t size) {
  uint64_t flags = registers.rflags;
  if (const auto fault = read_stack(mutable_bytes_of(flags).first(size), registers)) {
    return fault;
  }
  registers.rflags = HostCpu::as_guest_flags(flags);
  registers.rsp += size;
  return std::nullopt;
}

std::optional<CaughtSignal> set_base(uint64_t& base, const Registers& registers, const ZydisDecodedOperand& operand) {
  const uint64_t whole = registers.*word_of(operand.reg.value);
  const uint64_t value = operand.size == 64 ? whole : static_cast<uint32_t>(whole);
  if (value > kUserAddressLimit) {
    return protection_fault();
  }
  base = value;
  return std::nullopt;
}

struct InterruptFrame {
  uint64_t rip, cs, rflags, rsp, ss;
};

std::optional<CaughtSignal> return_from_interrupt(Registers& registers) {
  constexpr uint64_t kNestedTaskFlag = 0x4000;
  if ((registers.rflags & kNestedTaskFlag) != 0) {
    return protection_fault();
  }
  InterruptFrame frame{};
  if (const auto fault = read_stack(mutable_bytes_of(frame), registers)) {
    return fault;
  }
  registers.rip = frame.rip;
  registers.rflags = HostCpu::as_guest_flags(frame.rflags);
  registers.rsp = frame.rsp;
  return std::nullopt;
}

}  // namespace

bool is_absent(const ZydisDecodedInstruction& instruction) {
  switch (instruction.meta.category) {
    case ZYDIS_CATEGORY_AMX_TILE:
    case ZYDIS_CATEGORY_PKU:
    case ZYDIS_CATEGORY_UINTR:
    case ZYDIS_CATEGORY_WAITPKG:
    case ZYDIS_CATEGORY_VTX:
      return true;
    default:
      break;
  }
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_UD0:
    case ZYDIS_MNEMONIC_UD1:
    case ZYDIS_MNEMONIC_UD2:
    case ZYDIS_MNEMONIC_SYSENTER:
    case ZYDIS_MNEMONIC_XBEGIN:
    case ZYDIS_MNEMONIC_XABORT:
    case ZYDIS_MNEMONIC_XEND:
    case ZYDIS_MNEMONIC_XTEST:
    case ZYDIS_MNEMONIC_MONITORX:
    case ZYDIS_MNEMONIC_MWAITX:
    case ZYDIS_MNEMONIC_VMMCALL:
      return true;
    default:
      return false;
  }
}

bool is_served(const Decoded& decoded) {
  switch (decoded.instruction.mnemonic) {
    case ZYDIS_MNEMONIC_INT:
    case ZYDIS_MNEMONIC_INT1:
    case ZYDIS_MNEMONIC_INT3:
    case ZYDIS_MNEMONIC_HLT:
    case ZYDIS_MNEMONIC_POPF:
    case ZYDIS_MNEMONIC_POPFQ:
    case ZYDIS_MNEMONIC_IRET:
    case ZYDIS_MNEMONIC_IRETD:
    case ZYDIS_MNEMONIC_IRETQ:
    case ZYDIS_MNEMONIC_WRFSBASE:
    case ZYDIS_MNEMONIC_WRGSBASE:
      return true;
    default:
      return telltale_of(decoded.instruction) != Telltale::kNone || is_absent(decoded.instruction) ||
             changes_segments(decoded);
  }
}

std::optional<CaughtSignal> serve(Registers& registers, const Decoded* decoded) {
  if (decoded == nullptr || is_absent(decoded->instruction)) {
    return CaughtSignal{SIGILL, ILL_ILLOPN, registers.rip, 0, kOpcodeTrap};
  }
  const ZydisDecodedInstruction& instruction = decoded->instruction;
  if (instruction.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR) {
    return branch_far(registers, *decoded);
  }
  std::optional<CaughtSignal> fault;
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_INT:
      if (const uint64_t vector = instruction.raw.imm[0].value.u & 0xff; vector != kBreakpointTrap) {
        return protection_fault(vector * 8 + 2);
      }
      [[fallthrough]];
    case ZYDIS_MNEMONIC_INT3:
      registers.rip += instruction.length;
      return CaughtSignal{SIGTRAP, SI_KERNEL, 0, 0, kBreakpointTrap};
    case ZYDIS_MNEMONIC_INT1:
      registers.rip += instruction.length;
      return CaughtSignal{SIGTRAP, TRAP_BRKPT, registers.rip, 0, kDebugTrap};
    case ZYDIS_MNEMONIC_IRETQ:
      return return_from_interrupt(registers);
    case ZYDIS_MNEMONIC_POPF:
    case ZYDIS_MNEMONIC_POPFQ:
      fault = pop_flags(registers, instruction.operand_width / 8);
      break;
    case ZYDIS_MNEMONIC_WRFSBASE:
      fault = set_base(registers.fs_base, registers, decoded->operands[0]);
      break;
    case ZYDIS_MNEMONIC_WRGSBASE:
      fault = set_base(registers.gs_base, registers, decoded->operands[0]);
      break;
    default:
      return protection_fault();
  }
  registers.rip += fault ? 0 : instruction.length;
  return fault;
}

Range x87_site_in(const ZydisDecodedInstruction& instruction) {
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_FNSTENV:
    case ZYDIS_MNEMONIC_FNSAVE:
    case ZYDIS_MNEMONIC_FLDENV:
    case ZYDIS_MNEMONIC_FRSTOR:
      return instruction.operand_width == 16 ? Range{6, 14} : Range{12, 26};
    default:
      return {};
  }
}

CaughtSignal page_fault(uint64_t address, PageAccess access) {
  constexpr uint64_t kByStore = 0x02, kByUser = 0x04, kByFetch = 0x10;
  if (!is_canonical(address)) {
    return protection_fault();
  }
  const uint64_t cause = access == PageAccess::kFetch ? kByFetch : access == PageAccess::kStore ? kByStore : 0;
  return {SIGSEGV, SEGV_MAPERR, address, kByUser | cause, kPageTrap};
}

CaughtSignal protection_fault(uint64_t error) { return {SIGSEGV, SI_KERNEL, 0, error, kProtectionTrap}; }

}  // namespace simclock::machine::translation
