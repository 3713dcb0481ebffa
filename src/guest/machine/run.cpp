// Machine's part that runs a thread, and answers the traps that the kernel need not see.

#include <signal.h>

#include <utility>

#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/cpu/host_usage.h"
#include "guest/machine/cpu/traps.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/rewriting/call_sites.h"
#include "guest/machine/stepping/spin_watch.h"
#include "guest/machine/stepping/working_set.h"
#include "guest/machine/telltales/sites.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/telltales/vsyscall.h"
#include "guest/machine/translation/metered_run.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kPageTrap = 14;
constexpr uint64_t kRdtscSize = 2;
constexpr uint16_t kSyscallInstruction = 0x050f;
// Linux leaves the flags in r11, but CPUs disagree on some of those after a shift or a multiplication.
constexpr uint64_t kR11AfterCall = 0x246;

Stop call_stop(Context& context, Stop::Kind kind) {
  context.registers.r11 = kR11AfterCall;
  SpinWatch::note_progress(context);
  if (kind == Stop::Kind::kSyscall) {
    context.note_call();
  }
  return {kind};
}

// As much of an instruction's worth as can be read.
Bytes code_at(uint64_t address) {
  Bytes code(kLongestInstruction);
  while (!code.empty() && !copy_from_user(code, address)) {
    code.pop_back();
  }
  return code;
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
      stop.awaits_page = space.awaits_page(caught.address, caught.access());
      stop.code = region != nullptr ? SEGV_ACCERR : SEGV_MAPERR;
      stop.error |= region != nullptr && region->protection != 0 ? kPresent : 0;
    }
  }
  return stop;
}

// The instruction that caused the exit, if it has done nothing yet and would cause the same again.
std::optional<uint64_t> site_of_trap(const Registers& registers, Exit exit) {
  const CaughtSignal& caught = HostCpu::caught();
  if (exit != Exit::kSignal) {
    return exit == Exit::kIntact ? std::optional(registers.rip - kRdtscSize) : std::nullopt;
  }
  if (caught.signal == SIGSYS && caught.address == registers.rip) {
    return registers.rip - sizeof kSyscallInstruction;
  }
  // Others, such as `int $4`, come after their instruction. A fetch may lead to translations, which do the program's
  // work.
  const bool is_fault =
      caught.signal == SIGILL ||
      (caught.signal == SIGSEGV &&
       (caught.trap == kProtectionTrap || (caught.trap == kPageTrap && caught.access() != PageAccess::kFetch)));
  return is_fault ? std::optional(registers.rip) : std::nullopt;
}

// Nothing means that the thread spins.
std::optional<Exit> resume(const AddressSpace& space, Context& context, bool traced) {
  if (SpinWatch::is_due(context)) [[unlikely]] {
    if (const auto [spins, exit] = SpinWatch::look(space, context); spins || exit) {
      return exit;
    }
  }
  return traced ? working_set::trace(space, context) : HostCpu::resume(context);
}

}  // namespace

Machine::Alarm::Alarm(Duration first, Duration period) { set_alarm(first, period); }
Machine::Alarm::~Alarm() { set_alarm(0ns, 0ns); }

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
    if (const auto stop = is_timed() ? handle_timed_exit(space, context, *exit) : handle_exit(space, context, *exit)) {
      return *stop;
    }
  }
}

// No clock can be read as a trap begins, and its cost varies with its kind and the host's load. So it is taken again.
std::optional<Stop> Machine::handle_timed_exit(AddressSpace& space, Context& context, Exit exit) {
  const std::optional<uint64_t> site = site_of_trap(context.registers, exit);
  if (!site) {
    return handle_exit(space, context, exit);
  }
  const Duration began = host_cpu_time();
  context.registers.rip = *site;
  exit = HostCpu::resume(context);
  const Duration delivery = host_cpu_time() - began;
  // A timer may have come first.
  if (site_of_trap(context.registers, exit) != site) {
    return handle_exit(space, context, exit);
  }
  const std::optional<Stop> stop = handle_exit(space, context, exit);
  time_in_traps_ += host_cpu_time() - began + delivery;
  return stop;
}

Stop Machine::run_counted(AddressSpace& space, Context& context, Work budget, size_t look_steps) {
  const auto [spins, exit] = look_steps > 0 ? SpinWatch::look(space, context, look_steps) : SpinWatch::Finding{};
  if (spins) {
    return {Stop::Kind::kSpin};
  }
  std::optional<Stop> stop = exit ? handle_exit(space, context, *exit) : std::nullopt;
  translation::MeteredRun run(space, context, budget, nullptr);
  while (!stop || stop->kind == Stop::Kind::kBusy) {
    stop = run_on(run, space, context);
  }
  return *stop;
}

Stop Machine::run_metered(AddressSpace& space, Context& context, Work& budget, InstructionObserver* observer,
                          Sampler* sampler) {
  working_set::Tracer tracer(space);
  translation::MeteredRun run(space, context, budget, observer == nullptr && traced_ ? &tracer : observer, sampler);
  for (;;) {
    if (const std::optional<Stop> stop = run_on(run, space, context)) {
      return *stop;
    }
  }
}

std::optional<Stop> Machine::run_on(translation::MeteredRun& run, AddressSpace& space, Context& context) {
  using End = translation::MeteredRun::End;
  const End end = run.resume();
  ticks_ += take_translated_ticks();
  switch (end) {
    case End::kSyscall:
      return call_stop(context, Stop::Kind::kSyscall);
    case End::kClockRead:
      return call_stop(context, Stop::Kind::kClockRead);
    case End::kBudgetUsed:
      return Stop{Stop::Kind::kCounted};
    case End::kTelltale:
      return answer_telltale(space, context, run.telltale());
    case End::kInStub: {
      const std::optional<Exit> exit = HostCpu::step(context);
      return exit ? handle_exit(space, context, *exit) : std::nullopt;
    }
    case End::kFault:
      break;
  }
  const bool bad_instruction = run.fault().signal == SIGILL || run.fault().trap == kProtectionTrap;
  if (const auto displaced = bad_instruction && runs_code_in_place()
                                 ? find_displaced_instruction(space, context.registers.rip)
                                 : std::nullopt) {
    context.registers.rip = *displaced;
    return std::nullopt;
  }
  return describe_fault(space, run.fault());
}

[[gnu::always_inline]] inline std::optional<Stop> Machine::handle_exit(AddressSpace& space, Context& context,
                                                                       Exit exit) {
  switch (exit) {
    case Exit::kCall:
      return call_stop(context, Stop::Kind::kSyscall);
    case Exit::kClockRead:
      return call_stop(context, Stop::Kind::kClockRead);
    case Exit::kIntact:
      SpinWatch::note_progress(context);
      if (const auto stop = answer_rdtsc(context.registers)) {
        context.registers.rip -= kRdtscSize;
        return stop;
      }
      return std::nullopt;
    case Exit::kSignal:
      return handle_signal(space, context);
    default:
      return kProtectionFault;
  }
}

std::optional<Stop> Machine::on_tick(Context& context) const {
  SpinWatch::note_tick(context);
  return options_.stop_when_busy ? std::optional{Stop{Stop::Kind::kBusy}} : std::nullopt;
}

std::optional<Stop> Machine::run_translated_for_a_while(AddressSpace& space, Context& context) {
  constexpr Work kAWhile = 20'000 * kWorkPerCycle;
  const int64_t ticks_before = ticks_;
  const Stop stop = run_counted(space, context, kAWhile, 0);
  if (stop.kind != Stop::Kind::kCounted) {
    return stop;
  }
  return ticks_ != ticks_before ? on_tick(context) : std::nullopt;
}

std::optional<Stop> Machine::handle_signal(AddressSpace& space, Context& context) {
  const int signal = HostCpu::caught().signal;
  if (signal == kTickSignal) {
    ++ticks_;
    return on_tick(context);
  }
  if (signal == kAlarmSignal) {
    return Stop{Stop::Kind::kAlarm};
  }
  // Whether this happens does not repeat, so it must not hide a spin.
  if (const CaughtSignal& caught = HostCpu::caught();
      signal == SIGSEGV && caught.trap == kPageTrap && caught.access() == PageAccess::kFetch) {
    if (const Region* region = space.regions().find(caught.address);
        region != nullptr && (GeneratedCodeWatch::covers(*region) || is_code_of_a_file(*region))) {
      return space.lift_guard(caught.address, PageAccess::kFetch) ? std::nullopt
                                                                  : run_translated_for_a_while(space, context);
    }
  }
  SpinWatch::note_progress(context);
  // At SIGSYS the host has already returned from the vsyscall page, and names the entry where a fault has its address.
  Registers& registers = context.registers;
  if (const auto stand_in =
          vsyscall_stand_in(space.slot(), signal == SIGSYS ? HostCpu::caught().address : registers.rip)) {
    registers.rsp -= signal == SIGSYS ? sizeof registers.rip : 0;
    registers.rax = 0;
    registers.rip = *stand_in;
    return std::nullopt;
  }
  return signal == SIGSYS ? handle_trapped_call(space, context) : handle_fault(space, context);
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

std::optional<Stop> Machine::handle_fault(AddressSpace& space, Context& context) {
  Registers& registers = context.registers;
  const CaughtSignal& caught = HostCpu::caught();
  if (caught.signal == SIGSEGV && caught.trap == kPageTrap && space.lift_guard(caught.address, caught.access())) {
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
  const std::optional<Decoded> telltale = decode_telltale(code_at(registers.rip));
  if (!telltale) {
    return describe_fault(space, caught);
  }
  if (telltale_of(telltale->instruction) == Telltale::kRdtsc && telltale->instruction.length == kRdtscSize &&
      options_.rewrite_calls && space.count_trap(registers.rip)) {
    rewrite_rdtsc_site(space, registers.rip);
    return std::nullopt;
  }
  return answer_telltale(space, context, *telltale);
}

}  // namespace simclock::machine
