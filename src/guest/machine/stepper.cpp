#include "guest/machine/stepper.h"

#include <algorithm>
#include <array>

#include "guest/machine/cpu.h"
#include "guest/machine/decoder.h"
#include "guest/machine/traps.h"

namespace simclock::machine {
namespace {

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

bool is_among(const cs_insn& instruction, std::initializer_list<x86_insn> set) {
  return std::ranges::find(set, instruction.id) != set.end();
}

bool defeats_stepping(const cs_insn& instruction) {
  return is_among(instruction, {X86_INS_PUSHF, X86_INS_PUSHFQ, X86_INS_POPF, X86_INS_POPFQ, X86_INS_IRET, X86_INS_IRETD,
                                X86_INS_IRETQ, X86_INS_SYSCALL, X86_INS_INT, X86_INS_INT1, X86_INS_INT3});
}

bool reads_more_than_its_operands(const cs_insn& instruction) {
  return is_among(instruction, {X86_INS_XLATB, X86_INS_FRSTOR, X86_INS_FLDENV, X86_INS_FXRSTOR, X86_INS_FXRSTOR64,
                                X86_INS_XRSTOR, X86_INS_XRSTOR64, X86_INS_RDRAND, X86_INS_RDSEED});
}

Stepper::Instruction describe(const cs_insn& decoded, const Registers& registers) {
  Stepper::Instruction instruction{.address = decoded.address,
                                   .has_unknown_operand = reads_more_than_its_operands(decoded)};
  const cs_x86& details = decoded.detail->x86;
  for (const cs_x86_op& operand : std::span(details.operands, details.op_count)) {
    if (operand.type != X86_OP_MEM || is_among(decoded, {X86_INS_LEA, X86_INS_NOP})) {
      continue;
    }
    const std::optional<uint64_t> address = address_of(decoded, operand.mem, registers);
    if (address && instruction.memory.size() < instruction.memory.capacity()) {
      instruction.memory.push_back({*address, *address + operand.size});
    } else {
      instruction.has_unknown_operand = true;
    }
  }
  return instruction;
}

}  // namespace

std::optional<Stepper::Instruction> Stepper::peek() const {
  const uint64_t address = Cpu::resume_address(context_);
  std::array<uint8_t, kLongestInstruction> buffer{};
  const MutableByteView code{buffer.data(), space_.regions().mapped_prefix({address, address + buffer.size()}).size()};
  if ((context_.registers.rflags & Cpu::kTrapFlag) != 0 ||
      !simclock_copy(code.data(), reinterpret_cast<const void*>(address), code.size())) {
    return std::nullopt;
  }
  const cs_insn* decoded = decode(code, address);
  if (decoded == nullptr || defeats_stepping(*decoded)) {
    return std::nullopt;
  }
  return describe(*decoded, context_.registers);
}

bool Stepper::step() {
  Exit exit{};
  do {
    context_.registers.rflags |= Cpu::kTrapFlag;
    exit = Cpu::resume(context_);
    context_.registers.rflags &= ~Cpu::kTrapFlag;
  } while (exit == Exit::kSignal && Cpu::caught().signal == kTickSignal);
  if (exit != Exit::kSignal || Cpu::caught().signal != SIGTRAP) {
    stop_ = exit;
  }
  return !stop_;
}

Exit Stepper::finish() { return stop_ ? *stop_ : Cpu::resume(context_); }

}  // namespace simclock::machine
