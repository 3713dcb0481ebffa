// Machine's part that answers telltales.

#include <signal.h>

#include "base/hash.h"
#include "cpu/model.h"
#include "guest/machine/faults.h"
#include "guest/machine/machine.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/telltales/vector_areas.h"
#include "guest/machine/translation/meter.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kCarryFlag = 0x01, kZeroFlag = 0x40, kArithmeticFlags = 0x8d5;

void answer_cpuid(const ClockPage& clock, Registers& registers) {
  const cpu::CpuidAnswer answer = cpu::model_cpuid(registers.rax, registers.rcx, clock.core, clock.cores);
  registers.rax = answer.eax;
  registers.rbx = answer.ebx;
  registers.rcx = answer.ecx;
  registers.rdx = answer.edx;
}

void set_register(Registers& registers, const ZydisDecodedOperand& operand, uint64_t value) {
  uint64_t& word = registers.*word_of(operand.reg.value);
  word = operand.size == 64 ? value : operand.size == 32 ? uint32_t(value) : (word & ~0xffffULL) | uint16_t(value);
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
      answer_cpuid(clock_, registers);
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
      registers.rax = cpu::kAnnouncedComponents;
      registers.rdx = 0;
      break;
    case Telltale::kXsave:
    case Telltale::kCompactXsave:
    case Telltale::kXrstor:
    case Telltale::kFxsave:
      if (const std::optional<CaughtSignal> fault = move_vector_state(context, telltale)) {
        return describe_fault(space, *fault);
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
