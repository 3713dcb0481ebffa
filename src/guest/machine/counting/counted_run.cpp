#include "guest/machine/counting/counted_run.h"

#include <utility>

#include "guest/machine/counting/code_guard.h"
#include "guest/machine/counting/translator.h"
#include "guest/machine/cpu/cpu.h"
#include "guest/machine/machine.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {

using Kind = Instruction::Kind;

// A translation looks at the count only as it leaves its path, so the last instructions are run one at a time.
std::optional<Exit> CountedRun::resume() {
  for (;;) {
    Cpu::settle_rip(context_);
    if (gave_up_ || Cpu::has_unusual_state(context_)) {
      gave_up_ = true;
      return std::nullopt;
    }
    const int32_t allowance = std::max(left_ - Path::kHeaviest - 1, 0);
    const uint64_t from = context_.registers.rip;
    const int32_t left_before = left_;
    const uint64_t entry = entry_for(allowance == 0);
    if (const std::optional<Exit> exit = entry != 0 ? run_translation(entry, allowance) : run_untranslated()) {
      return exit;
    }
    if (left_ <= 0 && left_ < left_before && is_stopping_branch(from)) {
      return std::nullopt;
    }
  }
}

uint64_t CountedRun::entry_for(bool one_step) const {
  const Machine::WorkerScope scope;
  CodeCache& cache = CodeCache::of_this_process();
  const uint64_t address = context_.registers.rip;
  if (std::exchange(CodeCache::data().stale, 0) != 0) {
    cache.drop(address);
  }
  if (const uint64_t entry = one_step ? cache.find_step(address) : cache.find(address)) {
    return entry;
  }
  Path path = Path::from(space_, address, one_step ? 1 : Path::kHeaviest);
  if (path.parts.empty()) {
    return 0;
  }
  if (!path.changeable.empty() && CodeGuard::protect(*space_.regions().find(address), path.changeable)) {
    path.changeable = {};
  }
  return one_step ? cache.add_step(translate(path, cache)) : cache.add(translate(path, cache));
}

// A stop in a stub would show that a call site was rewritten, and one in the vDSO could leave it with an old time.
bool CountedRun::is_stopping_branch(uint64_t address) const {
  const Instruction* instruction = Instruction::at(space_, address);
  return instruction != nullptr && instruction->is_branch() && !is_stub(space_.slot(), address) &&
         !space_.slot().vdso().contains(address);
}

std::optional<Exit> CountedRun::run_translation(uint64_t entry, int32_t allowance) {
  CodeCache::Data& data = CodeCache::data();
  Registers& registers = context_.registers;
  data.count = -allowance;
  registers.rip = entry;
  const Exit exit = Cpu::resume(context_);
  Cpu::settle_rip(context_);
  left_ -= data.count + allowance;
  if (exit == Exit::kIntact) {
    registers.rip = data.next;
    return std::nullopt;
  }
  if (exit != Exit::kSignal) {
    return exit;
  }
  // The instruction will fault again at its own address.
  const Origin& origin = CodeCache::of_this_process().origin_of(registers.rip);
  left_ -= origin.uncounted;
  registers.rip = origin.address;
  if (origin.borrowed != nullptr) {
    registers.*origin.borrowed = data.borrowed;
  }
  return run_in_place();
}

std::optional<Exit> CountedRun::run_untranslated() {
  Registers& registers = context_.registers;
  const Instruction* next = Instruction::at(space_, registers.rip);
  // The vDSO leaves by jumping to the worker's code.
  if (next == nullptr || next->kind == Kind::kTrap || jumps_to_stub(space_.slot(), registers.rip, *next)) {
    return Cpu::resume(context_);
  }
  if (const auto flags = UserPtr<uint64_t>{registers.rsp}.read(); next->kind == Kind::kPopFlags && flags) {
    registers.rflags = Cpu::as_guest_flags(*flags);
    registers.rsp += sizeof(uint64_t);
    registers.rip += next->size;
    --left_;
    return std::nullopt;
  }
  // Stepping through unknown code would take a thousand times as long as running it.
  const bool unknown = next->kind == Kind::kUnknown;
  const std::optional<Exit> exit = run_in_place();
  gave_up_ = unknown && !exit;
  return exit;
}

std::optional<Exit> CountedRun::run_in_place() {
  const std::optional<Exit> exit = Cpu::step(context_);
  left_ -= exit ? 0 : 1;
  return exit;
}

}  // namespace simclock::machine
