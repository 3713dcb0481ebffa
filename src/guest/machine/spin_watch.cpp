#include "guest/machine/spin_watch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/hash.h"
#include "guest/machine/cpu.h"
#include "guest/machine/decoder.h"
#include "guest/machine/traps.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr size_t kLongestInstruction = 15;
constexpr size_t kWidestOperand = 32;
constexpr size_t kShortestLook = 48;
constexpr size_t kLongestLook = 48 << 12;
constexpr uint64_t kArithmeticFlags = 0x8d5;

// Long looks, for loops with a delay inside, come seldom enough that real computation loses only a few percent.
size_t steps_allowed(uint32_t busy_ticks) {
  return std::min(kShortestLook << (std::countr_zero(busy_ticks | 1U << 20) / 3 * 3), kLongestLook);
}

std::optional<uint64_t> value_of(x86_reg name, const Registers& registers) {
  static constexpr std::array<x86_reg, 16> kInSigcontextOrder{
      X86_REG_R8,  X86_REG_R9,  X86_REG_R10, X86_REG_R11, X86_REG_R12, X86_REG_R13, X86_REG_R14, X86_REG_R15,
      X86_REG_RDI, X86_REG_RSI, X86_REG_RBP, X86_REG_RBX, X86_REG_RDX, X86_REG_RAX, X86_REG_RCX, X86_REG_RSP};
  const auto* found = std::ranges::find(kInSigcontextOrder, name);
  if (found != kInSigcontextOrder.end()) {
    return load<uint64_t>(&bytes_of(registers)[(found - kInSigcontextOrder.begin()) * sizeof(uint64_t)]);
  }
  return name == X86_REG_INVALID ? std::optional<uint64_t>{0} : std::nullopt;
}

std::optional<uint64_t> address_of(const cs_insn& instruction, const x86_op_mem& operand, const Registers& registers) {
  const std::optional<uint64_t> base =
      operand.base == X86_REG_RIP ? instruction.address + instruction.size : value_of(operand.base, registers);
  const std::optional<uint64_t> index = value_of(operand.index, registers);
  if (!base || !index) {
    return std::nullopt;
  }
  const uint64_t segment = operand.segment == X86_REG_FS   ? registers.fs_base
                           : operand.segment == X86_REG_GS ? registers.gs_base
                                                           : 0;
  return segment + *base + *index * operand.scale + operand.disp;
}

// These show or change the trap flag, enter the kernel, or read more than their operands say.
bool defeats_stepping(const cs_insn& instruction) {
  static constexpr std::array kInstructions{
      X86_INS_PUSHF,  X86_INS_PUSHFQ,  X86_INS_POPF,   X86_INS_POPFQ,     X86_INS_IRETQ,   X86_INS_SYSCALL,
      X86_INS_INT,    X86_INS_INT1,    X86_INS_INT3,   X86_INS_XLATB,     X86_INS_FRSTOR,  X86_INS_RDRAND,
      X86_INS_RDSEED, X86_INS_FXRSTOR, X86_INS_XRSTOR, X86_INS_FXRSTOR64, X86_INS_XRSTOR64};
  return std::ranges::find(kInstructions, instruction.id) != kInstructions.end();
}

// The shortest p for which the last p + 1 items repeat those p before them, or 0.
size_t repeating_tail(const std::vector<uint64_t>& items) {
  for (size_t period = 1; 2 * period < items.size(); ++period) {
    if (std::equal(items.rbegin(), items.rbegin() + period + 1, items.rbegin() + period)) {
      return period;
    }
  }
  return 0;
}

}  // namespace

// If two rounds of a loop have the same registers and read the same values at every step, they also write the same.
// So the second leaves memory as the first did, and every later round is like it.
class SpinWatch::Stepper {
 public:
  Stepper(const AddressSpace& space, Context& context) : space_(space), context_(context) {}

  // Returns the loop's length in instructions, or 0.
  size_t find_period(size_t most_steps) {
    std::vector<uint64_t> history;
    while (history.size() < most_steps) {
      const std::optional<uint64_t> inputs = hash_next_inputs();
      if (!inputs || !step()) {
        return 0;
      }
      history.push_back(*inputs);
      const bool time_to_check = history.size() == most_steps || std::has_single_bit(history.size());
      if (const size_t period = time_to_check ? repeating_tail(history) : 0) {
        return period;
      }
    }
    return 0;
  }

  // Where we came into the loop depends on real time, so we leave it at its least state, which does not.
  bool go_to_least_state(size_t period) {
    std::vector<std::pair<uint64_t, uint64_t>> states;
    for (size_t count = 0; count < period; ++count) {
      Registers registers = context_.registers;
      registers.rflags &= ~kArithmeticFlags;  // CPUs differ in those that an instruction leaves undefined.
      states.emplace_back(registers.rip, hash_operands(hash64(bytes_of(registers))).value_or(0));
      if (!step()) {
        return false;
      }
    }
    for (size_t left = least_rotation(states); left > 0; --left) {
      if (!step()) {
        return false;
      }
    }
    return true;
  }

  // Why the thread stopped, if it did so for a reason of its own.
  std::optional<Exit> interruption;

 private:
  template <class T>
  static size_t least_rotation(const std::vector<T>& items) {
    size_t best = 0;
    for (size_t start = 1; start < items.size(); ++start) {
      size_t same = 0;
      const auto at = [&](size_t from) -> const T& { return items[(from + same) % items.size()]; };
      while (same < items.size() && at(start) == at(best)) {
        ++same;
      }
      best = at(start) < at(best) ? start : best;
    }
    return best;
  }

  bool step() {
    Exit exit{};
    do {
      context_.registers.rflags |= Cpu::kTrapFlag;
      exit = Cpu::resume(context_);
      context_.registers.rflags &= ~Cpu::kTrapFlag;
    } while (exit == Exit::kSignal && Cpu::caught().signal == kTickSignal);
    if (exit != Exit::kSignal || Cpu::caught().signal != SIGTRAP) {
      interruption = exit;
    }
    return !interruption;
  }

  // Nothing if the next instruction cannot be followed.
  [[nodiscard]] std::optional<uint64_t> hash_next_inputs() const {
    const VectorState vectors = context_.portable_vector_state();
    return hash_operands(hash64(bytes_of(context_.registers), hash64(bytes_of(vectors))));
  }

  [[nodiscard]] std::optional<uint64_t> hash_operands(uint64_t hash) const {
    const Registers& registers = context_.registers;
    const cs_insn* instruction = decode_next();
    if (instruction == nullptr || defeats_stepping(*instruction)) {
      return std::nullopt;
    }
    const cs_x86& details = instruction->detail->x86;
    for (const cs_x86_op& operand : std::span(details.operands, details.op_count)) {
      if (operand.type == X86_OP_MEM && instruction->id != X86_INS_LEA && instruction->id != X86_INS_NOP) {
        const std::optional<uint64_t> address = address_of(*instruction, operand.mem, registers);
        if (!address || operand.size > kWidestOperand) {
          return std::nullopt;
        }
        hash = hash_memory(*address, operand.size, hash);
      }
    }
    // What pop, ret and leave read shows in the registers of the next step.
    return hash;
  }

  [[nodiscard]] const cs_insn* decode_next() const {
    const uint64_t rip = context_.registers.rip;
    const Region* region = space_.regions().find(rip);
    if (region == nullptr || region->kind == RegionKind::kStubs || region->kind == RegionKind::kVdso) {
      return nullptr;
    }
    std::array<uint8_t, kLongestInstruction> buffer{};
    const MutableByteView code{buffer.data(), space_.regions().mapped_prefix({rip, rip + buffer.size()}).size()};
    return copy_from_user(code, rip) ? decode(code, rip) : nullptr;
  }

  static uint64_t hash_memory(uint64_t address, size_t size, uint64_t hash) {
    std::array<uint8_t, kWidestOperand> value{};
    return copy_from_user({value.data(), size}, address) ? hash64(value, hash) : hash;
  }

  const AddressSpace& space_;
  Context& context_;
};

std::optional<Exit> SpinWatch::look(const AddressSpace& space, Context& context) {
  context.spin_check_due_ = false;
  if ((context.registers.rflags & Cpu::kTrapFlag) != 0 || context.registers.rip == context.stopped_at_) {
    return Cpu::resume(context);
  }
  Stepper stepper(space, context);
  const size_t period = stepper.find_period(steps_allowed(context.busy_ticks_));
  if (period > 0 && stepper.go_to_least_state(period)) {
    // It may well still be spinning when it is next run, and a look as long as this one will show that at once.
    context.spin_check_due_ = true;
    return std::nullopt;
  }
  return stepper.interruption ? *stepper.interruption : Cpu::resume(context);
}

}  // namespace simclock::machine
