#include "guest/machine/stepping/stepper.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "guest/machine/cpu/cpu.h"
#include "guest/machine/cpu/traps.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/rewriting/assembler.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

using Kind = Instruction::Kind;

constexpr uint64_t kAlignmentCheckFlag = 0x40000;
constexpr size_t kCostOfATrap = 32;

// Stubs do, and what they leave there a step would overwrite.
bool touches_switch_state(const Instruction& instruction, const Registers& registers) {
  const auto start = reinterpret_cast<uint64_t>(&simclock_switch);
  return std::ranges::any_of(instruction.memory, [&](const Instruction::Operand& operand) {
    return Range{start, start + sizeof simclock_switch}.contains(operand.place(registers).start);
  });
}

Result<uint64_t> target_of(const Instruction& instruction, const Registers& registers) {
  if (instruction.kind == Kind::kConditionalJump && !instruction.condition_holds(registers.rflags)) {
    return registers.rip + instruction.size;
  }
  if (instruction.kind == Kind::kReturn) {
    return UserPtr<uint64_t>{registers.rsp}.read();
  }
  if (!instruction.memory.empty()) {
    return UserPtr<uint64_t>{instruction.memory[0].place(registers).start}.read();
  }
  return registers.*instruction.target + instruction.distance;
}

}  // namespace

Stepper::Stepper(const AddressSpace& space, Context& context) : space_(space), context_(context) {}

Stepper::~Stepper() {
  if (!scratch_.empty()) {
    host_memory::protect(scratch_, PROT_READ | PROT_EXEC);
  }
}

const Instruction* Stepper::peek() {
  Cpu::settle_rip(context_);
  const Registers& registers = context_.registers;
  Instruction::Code code{};
  const uint64_t last = registers.rip + code.size() - 1;
  const size_t size = is_code(last) ? code.size() : page_floor(last) - registers.rip;
  if (!is_code(registers.rip) || (registers.rflags & (Cpu::kTrapFlag | kAlignmentCheckFlag)) != 0 ||
      Cpu::has_zmm_top_halves(context_) ||
      !simclock_copy(code.data(), reinterpret_cast<const void*>(registers.rip), size)) {
    return nullptr;
  }
  const Instruction& instruction = Instruction::from(code);
  const bool steppable = instruction.kind != Kind::kUnsteppable && instruction.size <= size &&
                         !touches_switch_state(instruction, registers);
  return steppable ? &instruction : nullptr;
}

bool Stepper::step(const Instruction& instruction) {
  ++cost_;
  switch (instruction.kind) {
    case Kind::kMovable:
      return run_copy(instruction);
    case Kind::kInPlace:
      return run_in_place();
    default:
      return branch(instruction);
  }
}

Exit Stepper::finish() { return stop_ ? *stop_ : Cpu::resume(context_); }

bool Stepper::is_code(uint64_t address) const {
  const Region* region = space_.regions().find(address);
  return region != nullptr && (region->protection & PROT_EXEC) != 0;
}

// A branch that would fault is left for the CPU to meet.
bool Stepper::branch(const Instruction& instruction) {
  Registers& registers = context_.registers;
  const Result<uint64_t> target = target_of(instruction, registers);
  if (!target || !is_code(*target)) {
    return false;
  }
  if (instruction.kind == Kind::kCall) {
    if (!UserPtr<uint64_t>{registers.rsp - sizeof(uint64_t)}.write(registers.rip + instruction.size)) {
      return false;
    }
    registers.rsp -= sizeof(uint64_t);
  } else if (instruction.kind == Kind::kReturn) {
    registers.rsp += sizeof(uint64_t);
  }
  registers.rip = *target;
  return true;
}

bool Stepper::run_copy(const Instruction& instruction) {
  Registers& registers = context_.registers;
  const uint64_t address = registers.rip;
  if (scratch_.empty()) {
    scratch_ = scratch_page(stubs_near(space_.slot(), address));
    host_memory::protect(scratch_, PROT_READ | PROT_WRITE | PROT_EXEC);
  }
  Instruction::Code code = instruction.code;
  if (const size_t at = instruction.rip_relative_at; at != 0) {
    const auto displacement = static_cast<int64_t>(load<int32_t>(&code[at]) + address - scratch_.start);
    if (displacement != static_cast<int32_t>(displacement)) {
      return run_in_place();
    }
    std::memcpy(&code[at], &displacement, sizeof(int32_t));
  }
  Assembler copy(scratch_.start);
  copy.add({code.data(), instruction.size});
  copy.leave_intact(scratch_.end, scratch_.end);
  std::memcpy(scratch_.data(), copy.code().data(), copy.code().size());

  registers.rip = scratch_.start;
  const bool ran = Cpu::resume_keeping_wide_state(context_) == Exit::kIntact;
  // If it faulted, it will again at its own address.
  registers.rip = ran ? address + instruction.size : address;
  return ran;
}

bool Stepper::run_in_place() {
  cost_ += kCostOfATrap;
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

}  // namespace simclock::machine
