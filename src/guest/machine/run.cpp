// Machine's part that runs a thread, and answers the traps that the kernel need not see.

#include <signal.h>

#include <algorithm>
#include <utility>

#include "guest/machine/counting/counted_run.h"
#include "guest/machine/cpu/cpu.h"
#include "guest/machine/cpu/traps.h"
#include "guest/machine/cpu_model.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/rewriting/call_sites.h"
#include "guest/machine/stepping/spin_watch.h"
#include "guest/machine/stepping/working_set.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kProtectionTrap = 13;
constexpr uint64_t kPageTrap = 14;
constexpr uint64_t kFetchError = 0x10;
constexpr uint64_t kRdtscSize = 2;
constexpr uint16_t kSyscallInstruction = 0x050f;
// Linux leaves the flags in r11, but CPUs disagree on some of those after a shift or a multiplication.
constexpr uint64_t kR11AfterCall = 0x246;

constexpr Stop kProtectionFault{Stop::Kind::kFault, SIGSEGV, SI_KERNEL, 0, 0, kProtectionTrap};

Stop call_stop(Context& context, Stop::Kind kind) {
  context.registers.r11 = kR11AfterCall;
  SpinWatch::note_progress(context);
  if (kind == Stop::Kind::kSyscall) {
    context.note_call();
  }
  return {kind};
}

void answer_cpuid(const AddressSpace& space, Registers& registers) {
  const CpuidAnswer answer =
      model_cpuid(registers.rax, registers.rcx, space.layout.interpreter.contains(registers.rip));
  registers.rax = answer.eax;
  registers.rbx = answer.ebx;
  registers.rcx = answer.ecx;
  registers.rdx = answer.edx;
}

// Returns false if the read would reach the limit.
bool answer_rdtsc(ClockPage& clock, Registers& registers, bool with_cpu_number) {
  if (clock.now + clock.read_cost >= clock.limit) {
    return false;
  }
  clock.now += clock.read_cost;
  const auto count = static_cast<uint64_t>(clock.drifted(clock.now) + clock.monotonic_offset);
  registers.rax = static_cast<uint32_t>(count);
  registers.rdx = count >> 32;
  if (with_cpu_number) {
    registers.rcx = 0;
  }
  return true;
}

bool answer_rewritten_rdtsc(ClockPage& clock, Context& context) {
  Registers& registers = context.registers;
  SpinWatch::note_progress(context);
  const bool answered = answer_rdtsc(clock, registers, false);
  registers.rip -= answered ? 0 : kRdtscSize;
  return answered;
}

// The host's details depend on its other mappings and on which pages are resident, so ours come from the table.
Stop describe_fault(const AddressSpace& space, const CaughtSignal& caught) {
  constexpr uint64_t kPresent = 0x01, kWriteUserOrFetch = 0x16;
  Stop stop{Stop::Kind::kFault, caught.signal, caught.code, caught.address, caught.error, caught.trap};
  if (caught.trap == kPageTrap) {
    const Region* region = space.regions().find(caught.address);
    stop.error &= kWriteUserOrFetch;
    if (caught.signal == SIGBUS) {
      host_memory::check_bus_error(region, caught.address);
    } else {
      stop.code = region != nullptr ? SEGV_ACCERR : SEGV_MAPERR;
      stop.error |= region != nullptr && region->protection != 0 ? kPresent : 0;
    }
  }
  return stop;
}

// Nothing means that the thread spins.
std::optional<Exit> resume(const AddressSpace& space, Context& context, bool traced) {
  if (SpinWatch::is_due(context)) [[unlikely]] {
    if (const auto [spins, exit] = SpinWatch::look(space, context); spins || exit) {
      return exit;
    }
  }
  return traced ? working_set::trace(space, context) : Cpu::resume(context);
}

}  // namespace

void Machine::warm_up(const AddressSpace& space, Instant now) {
  just_woken_ = false;
  last_program_key_ = space.layout.program_key;
  traced_ = working_set::on_wake(space, to_ns(now), cold_);
}

void Machine::prefetch_working_set() const { working_set::prefetch_known(last_program_key_, hosts_.slot()); }

Stop Machine::run(AddressSpace& space, Context& context) {
  for (;;) {
    const std::optional<Exit> exit = resume(space, context, traced_);
    if (!exit) [[unlikely]] {
      return {Stop::Kind::kSpin};
    }
    if (const std::optional<Stop> stop = handle_exit(space, context, *exit)) {
      return *stop;
    }
  }
}

Stop Machine::run_counted(AddressSpace& space, Context& context, int32_t instructions, size_t look_steps) {
  auto [spins, exit] = look_steps > 0 ? SpinWatch::look(space, context, look_steps) : SpinWatch::Finding{};
  if (spins) {
    return {Stop::Kind::kSpin};
  }
  CountedRun run(space, context, instructions);
  for (;; exit.reset()) {
    exit = exit ? exit : run.resume();
    ticks_ += take_translated_ticks();
    if (!exit) {
      return {run.gave_up() ? Stop::Kind::kUncountable : Stop::Kind::kCounted};
    }
    if (const std::optional<Stop> stop = handle_exit(space, context, *exit); stop && stop->kind != Stop::Kind::kBusy) {
      return *stop;
    }
  }
}

Stop Machine::run_metered(AddressSpace& space, Context& context, Work& budget) {
  constexpr Work kPerInstruction = 4;
  for (;;) {
    const auto instructions = static_cast<int32_t>(std::clamp<Work>(budget / kPerInstruction, 1, 1 << 30));
    CountedRun run(space, context, instructions);
    std::optional<Stop> stop;
    while (!stop || stop->kind == Stop::Kind::kBusy) {
      const std::optional<Exit> exit = run.resume();
      ticks_ += take_translated_ticks();
      stop = exit ? handle_exit(space, context, *exit) : Stop{Stop::Kind::kCounted};
    }
    budget -= (Work{instructions} - run.left()) * kPerInstruction;
    while (run.gave_up() && (stop->kind == Stop::Kind::kCounted || stop->kind == Stop::Kind::kBusy)) {
      stop = this->run(space, context);
    }
    if (stop->kind != Stop::Kind::kCounted || budget < kPerInstruction) {
      budget = stop->kind == Stop::Kind::kCounted ? std::min<Work>(budget, 0) : budget;
      return *stop;
    }
  }
}

[[gnu::always_inline]] inline std::optional<Stop> Machine::handle_exit(AddressSpace& space, Context& context,
                                                                       Exit exit) {
  switch (exit) {
    case Exit::kCall:
      return call_stop(context, Stop::Kind::kSyscall);
    case Exit::kClockRead:
      return call_stop(context, Stop::Kind::kClockRead);
    case Exit::kIntact:
      return answer_rewritten_rdtsc(clock_, context) ? std::nullopt : std::optional{Stop{Stop::Kind::kClockRead}};
    case Exit::kSignal:
      return handle_signal(space, context);
    default:
      return kProtectionFault;
  }
}

std::optional<Stop> Machine::handle_signal(AddressSpace& space, Context& context) {
  const int signal = Cpu::caught().signal;
  if (signal == kTickSignal) {
    ++ticks_;
    SpinWatch::note_tick(context);
    return options_.stop_when_busy ? std::optional{Stop{Stop::Kind::kBusy}} : std::nullopt;
  }
  SpinWatch::note_progress(context);
  return signal == SIGSYS ? handle_trapped_call(space, context) : handle_fault(space, context.registers);
}

Stop Machine::handle_trapped_call(AddressSpace& space, Context& context) const {
  const uint64_t site = context.registers.rip - sizeof kSyscallInstruction;
  if (load<uint16_t>(reinterpret_cast<const uint8_t*>(site)) != kSyscallInstruction) {
    context.registers.rip = site;  // `int $0x80`: as on a Linux without 32-bit calls.
    return kProtectionFault;
  }
  if (options_.rewrite_calls && space.count_trap(site)) {
    rewrite_call_site(space, site, context.registers.rax);
  }
  return call_stop(context, Stop::Kind::kSyscall);
}

std::optional<Stop> Machine::handle_fault(AddressSpace& space, Registers& registers) {
  const CaughtSignal& caught = Cpu::caught();
  if (caught.signal == SIGSEGV && caught.trap == kPageTrap &&
      space.lift_guard(caught.address, (caught.error & kFetchError) != 0)) {
    return std::nullopt;
  }
  const bool bad_instruction = caught.signal == SIGILL || caught.trap == kProtectionTrap;
  if (!bad_instruction || space.regions().find(registers.rip) == nullptr) {
    return describe_fault(space, caught);
  }
  if (const std::optional<uint64_t> displaced = find_displaced_instruction(space, registers.rip)) {
    registers.rip = *displaced;
    return std::nullopt;
  }
  const Emulated instruction = recognise_emulated(reinterpret_cast<const uint8_t*>(registers.rip));
  if (instruction.kind == Emulated::Kind::kNone) {
    return describe_fault(space, caught);
  }
  if (instruction.kind == Emulated::Kind::kRdtsc && options_.rewrite_calls && space.count_trap(registers.rip)) {
    rewrite_rdtsc_site(space, registers.rip);
    return std::nullopt;
  }
  if (instruction.kind == Emulated::Kind::kCpuid) {
    answer_cpuid(space, registers);
  } else if (!answer_rdtsc(clock_, registers, instruction.kind == Emulated::Kind::kRdtscp)) {
    return Stop{Stop::Kind::kClockRead};
  }
  registers.rip += instruction.size;
  return std::nullopt;
}

}  // namespace simclock::machine
