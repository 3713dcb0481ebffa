#include "guest/machine/stepping/stepper.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/cpu/traps.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/store_watch.h"
#include "guest/machine/rewriting/assembler.h"
#include "guest/machine/telltales/sites.h"
#include "guest/machine/translation/served.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

using Kind = Instruction::Kind;

constexpr size_t kCostOfATrap = 32;

// Stubs do, and what they leave there a step would overwrite.
bool touches_switch_state(const Instruction& instruction, const Registers& registers) {
  const auto start = reinterpret_cast<uint64_t>(&simclock_switch);
  return std::ranges::any_of(instruction.memory, [&](const Instruction::Operand& operand) {
    return Range{start, start + sizeof simclock_switch}.contains(operand.place(registers).start);
  });
}

Result<UserPtr<uint64_t>> word_at_hand(uint64_t address, PageAccess access) {
  if (find_awaited_byte(address, sizeof(uint64_t), access)) {
    return Errno{EFAULT};
  }
  return UserPtr<uint64_t>{address};
}

Result<uint64_t> target_of(const Instruction& instruction, const Registers& registers) {
  if (instruction.kind == Kind::kConditionalJump && !instruction.condition_holds(registers.rflags)) {
    return registers.rip + instruction.size;
  }
  if (instruction.kind == Kind::kReturn) {
    return TRY(word_at_hand(registers.rsp, PageAccess::kLoad)).read();
  }
  if (!instruction.memory.empty()) {
    return TRY(word_at_hand(instruction.memory[0].place(registers).start, PageAccess::kLoad)).read();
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
  HostCpu::settle_rip(context_);
  const Registers& registers = context_.registers;
  if ((registers.rflags & HostCpu::kTrappingFlags) != 0 || HostCpu::has_zmm_top_halves(context_)) {
    return nullptr;
  }
  const Instruction* next = Instruction::at(space_, registers.rip);
  return next != nullptr && next->kind >= Kind::kMovable && !touches_switch_state(*next, registers) ? next : nullptr;
}

bool Stepper::step(const Instruction& instruction) {
  ++cost_;
  if (!instruction.stored_x87_site.empty()) {
    return store_x87_environment(instruction);
  }
  if (instruction.steps_in_place) {
    return run_in_place();
  }
  if (instruction.kind == Kind::kInterruptReturn) {
    return return_from_interrupt();
  }
  return instruction.is_branch() ? branch(instruction) : run_copy(instruction);
}

// A branch that would fault is left for the CPU to meet.
bool Stepper::branch(const Instruction& instruction) {
  Registers& registers = context_.registers;
  const Result<uint64_t> target = target_of(instruction, registers);
  if (!target || !is_code(space_, *target)) {
    return false;
  }
  if (instruction.kind == Kind::kCall) {
    const auto top = word_at_hand(registers.rsp - sizeof(uint64_t), PageAccess::kStore);
    if (!top || !top->write(registers.rip + instruction.size)) {
      return false;
    }
    registers.rsp -= sizeof(uint64_t);
  } else if (instruction.kind == Kind::kReturn) {
    registers.rsp += sizeof(uint64_t) + instruction.distance;
  }
  registers.rip = *target;
  return true;
}

// So is one that would change a segment.
bool Stepper::return_from_interrupt() {
  constexpr uint64_t kCodeSegment = 0x33, kStackSegment = 0x2b;
  Registers after = context_.registers;
  if (translation::return_from_interrupt(after) || !is_code(space_, after.rip)) {
    return false;
  }
  const Result<translation::InterruptFrame> frame = UserPtr<translation::InterruptFrame>{context_.registers.rsp}.read();
  if (!frame || frame->cs != kCodeSegment || frame->ss != kStackSegment) {
    return false;
  }
  context_.registers = after;
  return true;
}

// As in a translation, the host's record of the last x87 instruction gives way to zeros.
bool Stepper::store_x87_environment(const Instruction& instruction) {
  static constexpr std::array<uint8_t, sizeof(VectorState)> kZeros{};
  const Range site = instruction.stored_x87_site;
  const uint64_t start = instruction.memory[0].place(context_.registers).start + site.start;
  return run_in_place() && copy_to_user(start, {kZeros.data(), site.size()});
}

bool Stepper::run_copy(const Instruction& instruction) {
  Registers& registers = context_.registers;
  const uint64_t address = registers.rip;
  if (scratch_.empty()) {
    scratch_ = scratch_page(stubs_near(space_.slot(), address));
    host_memory::protect(scratch_, PROT_READ | PROT_WRITE | PROT_EXEC);
  }
  const std::optional<Instruction::Code> code = instruction.moved(address, scratch_.start);
  if (!code) {
    return run_in_place();
  }
  Assembler copy(scratch_.start);
  copy.add({code->data(), instruction.size});
  copy.leave_intact(scratch_.end, scratch_.end);
  std::memcpy(scratch_.data(), copy.code().data(), copy.code().size());

  registers.rip = scratch_.start;
  const bool ran = HostCpu::resume(context_) == Exit::kIntact;
  // If it faulted, it will again at its own address.
  registers.rip = ran ? address + instruction.size : address;
  return ran;
}

bool Stepper::run_in_place() {
  cost_ += kCostOfATrap;
  // Whether the host happens to let the page run must not show in what a look finds.
  const uint64_t address = context_.registers.rip;
  const Region& region = *space_.regions().find(address);
  const Region part = region.over(region.range.within({page_floor(address), page_ceil(address + kLongestInstruction)}));
  const bool is_watched = GeneratedCodeWatch::covers(part);
  if (is_watched || is_code_of_a_file(region)) {
    host_memory::protect(part.range, StoreWatch::watches_stores(part) ? PROT_READ | PROT_EXEC : part.protection);
  }
  stop_ = HostCpu::step(context_);
  if (is_watched) {
    space_.guard(part);
  }
  withhold_doubtful_pages(region, part.range);
  return !stop_;
}

}  // namespace simclock::machine
