// Machine's part that answers telltales.

#include <signal.h>

#include "base/hash.h"
#include "guest/machine/cpu_model.h"
#include "guest/machine/machine.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/translation/meter.h"
#include "guest/machine/translation/served.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kCarryFlag = 0x01, kZeroFlag = 0x40, kArithmeticFlags = 0x8d5;
constexpr uint64_t kEnabledComponents = VectorState::kX87 | VectorState::kSse | VectorState::kAvx;

void answer_cpuid(const AddressSpace& space, const ClockPage& clock, Registers& registers) {
  const CpuidAnswer answer = model_cpuid(registers.rax, registers.rcx, space.layout.interpreter.contains(registers.rip),
                                         clock.core, clock.cores);
  registers.rax = answer.eax;
  registers.rbx = answer.ebx;
  registers.rcx = answer.ecx;
  registers.rdx = answer.edx;
}

void set_register(Registers& registers, const ZydisDecodedOperand& operand, uint64_t value) {
  uint64_t& word = registers.*word_of(operand.reg.value);
  word = operand.size == 64 ? value : operand.size == 32 ? uint32_t(value) : (word & ~0xffffULL) | uint16_t(value);
}

// With only these components, the compact layout is the same as the usual one.
Status save_vector_state(const Context& context, const Decoded& xsave) {
  const uint64_t area = MemoryPlace(xsave.instruction, xsave.operands[0]).address(context.registers);
  const bool compact =
      xsave.instruction.mnemonic == ZYDIS_MNEMONIC_XSAVEC || xsave.instruction.mnemonic == ZYDIS_MNEMONIC_XSAVEC64;
  VectorState state = context.portable_vector_state();
  state.components = context.registers.rax & kEnabledComponents;
  state.header[0] = uint64_t{1} << 63 | state.components;
  const auto store = [&](bool wanted, size_t from, size_t to) {
    return wanted ? copy_to_user(area + from, bytes_of(state).subspan(from, to - from)) : Status{};
  };
  const auto has = [&](uint64_t components) { return (state.components & components) != 0; };
  if (area % alignof(VectorState) != 0) {
    return Errno{EFAULT};
  }
  TRY(store(has(VectorState::kX87), 0, offsetof(VectorState, xmm)));
  TRY(store(has(VectorState::kSse | VectorState::kAvx), offsetof(VectorState, mxcsr),
            offsetof(VectorState, x87_stack)));
  TRY(store(has(VectorState::kSse), offsetof(VectorState, xmm), offsetof(VectorState, reserved)));
  TRY(store(has(VectorState::kAvx), offsetof(VectorState, ymm_high), sizeof state));
  return store(true, offsetof(VectorState, components), offsetof(VectorState, header) + (compact ? 8 : 0));
}

Status save_legacy_state(const Context& context, const Decoded& fxsave) {
  constexpr uint64_t kAlignment = 16;
  const uint64_t area = MemoryPlace(fxsave.instruction, fxsave.operands[0]).address(context.registers);
  const VectorState state = context.portable_vector_state();
  return area % kAlignment == 0 ? copy_to_user(area, bytes_of(state).first(offsetof(VectorState, reserved)))
                                : Errno{EFAULT};
}

// The instruction is run again once the page has come.
std::optional<Stop> wait_for_area(const Registers& registers, const Decoded& save) {
  const size_t size = telltale_of(save.instruction) == Telltale::kFxsave ? offsetof(VectorState, reserved)
                      : (registers.rax & VectorState::kAvx) == 0         ? offsetof(VectorState, ymm_high)
                                                                         : sizeof(VectorState);
  const uint64_t area = MemoryPlace(save.instruction, save.operands[0]).address(registers);
  const std::optional<uint64_t> awaited = find_awaited_byte(area, size, PageAccess::kStore);
  if (!awaited) {
    return std::nullopt;
  }
  const CaughtSignal fault = translation::page_fault(*awaited, PageAccess::kStore);
  return Stop{Stop::Kind::kFault, fault.signal, fault.code, fault.address, fault.error, fault.trap, true};
}

}  // namespace

std::optional<Stop> Machine::answer_rdtsc(Registers& registers) {
  if (clock_.seccomp_mode == SECCOMP_MODE_STRICT) [[unlikely]] {
    return kProtectionFault;
  }
  const auto computed =
      static_cast<int64_t>((__int128{translation::meter.used()} * clock_.ns_per_work + clock_.fraction) >> 32);
  const int64_t now = clock_.now + clock_.read_cost + computed - clock_.computed;
  if (now >= clock_.limit) {
    return Stop{Stop::Kind::kClockRead};
  }
  clock_.now = now;
  clock_.computed = computed;
  const auto count = static_cast<uint64_t>(clock_.drifted(clock_.now) + clock_.monotonic_offset);
  registers.rax = static_cast<uint32_t>(count);
  registers.rdx = count >> 32;
  return std::nullopt;
}

std::optional<Stop> Machine::answer_telltale(const AddressSpace& space, Context& context, const Decoded& telltale) {
  Registers& registers = context.registers;
  switch (const Telltale kind = telltale_of(telltale.instruction)) {
    case Telltale::kCpuid:
      answer_cpuid(space, clock_, registers);
      break;
    case Telltale::kRdtsc:
    case Telltale::kRdtscp:
      if (const auto stop = answer_rdtsc(registers)) {
        return stop;
      }
      registers.rcx = kind == Telltale::kRdtscp ? clock_.core : registers.rcx;
      break;
    case Telltale::kXgetbv:
      if (static_cast<uint32_t>(registers.rcx) != 0) {
        return kProtectionFault;
      }
      registers.rax = kEnabledComponents;
      registers.rdx = 0;
      break;
    case Telltale::kXsave:
    case Telltale::kFxsave:
      if (const auto wait = wait_for_area(registers, telltale)) {
        return wait;
      }
      if (!(kind == Telltale::kXsave ? save_vector_state : save_legacy_state)(context, telltale)) {
        return kProtectionFault;
      }
      break;
    case Telltale::kRandom:
      set_register(registers, telltale.operands[0], mix64(++options_.chance));
      registers.rflags = (registers.rflags & ~kArithmeticFlags) | kCarryFlag;
      break;
    case Telltale::kCoreNumber:
      set_register(registers, telltale.operands[0], clock_.core);
      break;
    case Telltale::kSegmentLimit:
      registers.rflags &= ~kZeroFlag;  // There is no such segment.
      break;
    case Telltale::kForbidden:
    case Telltale::kNone:
      return kProtectionFault;
  }
  registers.rip += telltale.instruction.length;
  return std::nullopt;
}

}  // namespace simclock::machine
