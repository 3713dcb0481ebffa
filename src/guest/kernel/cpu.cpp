#include "guest/kernel/cpu.h"

#include <sys/wait.h>

#include "base/error.h"
#include "base/hash.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/signals/frame.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/syscall_groups.h"
#include "guest/kernel/trace/call_trace.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kSyscallInstructionBytes = 2;
// How long a spinning thread rests if no other makes a call. It doubles while the thread stays in the same loop, since
// finding it there again takes milliseconds of real time.
constexpr Duration kFirstSpinRest = 1us;
constexpr Duration kLongestSpinRest = 1h;

// The same in every worker of a build, and constant once guests exist.
constinit SyscallTable syscalls;

SyscallResult unknown_call(Thread& thread, const SyscallArguments&) {
  thread.kernel().warn("unsupported system call: " + syscall_name(thread.context.registers.rax));
  return Errno{ENOSYS};
}

void finish_call(Thread& thread, int64_t result) {
  thread.context.registers.rax = result;
  thread.step = Step::kRun;
  if (thread.call.saved_mask) [[unlikely]] {
    set_blocked_signals(thread, *thread.call.saved_mask);
  }
  thread.end_call();
}

void begin_thread(Thread& thread) {
  std::ignore = thread.set_tid_at.write_if_set(thread.tid());
  thread.step = Step::kRun;
}

}  // namespace

void register_syscalls() {
  add_process_syscalls(syscalls);
  add_signal_syscalls(syscalls);
  add_time_syscalls(syscalls);
  add_futex_syscalls(syscalls);
  add_memory_syscalls(syscalls);
  add_sysv_syscalls(syscalls);
  add_file_syscalls(syscalls);
  add_ipc_syscalls(syscalls);
  add_poll_syscalls(syscalls);
  add_net_syscalls(syscalls);
}

Cpu::Cpu(Kernel& kernel)
    : kernel_(kernel),
      clock_(kernel.machine().clock()),
      measured_(!kernel.spec().cpu.repeats()),
      pays_for_kernel_(kernel.spec().cpu.model != scenario::Cpu::Model::kFree),
      computation_(kernel) {
  clock_.read_cost = kClockReadCost.count();
  clock_.monotonic_offset = kernel.clocks().monotonic_offset.count();
  clock_.realtime_offset = kernel.clocks().realtime_offset.count();
  clock_.drift_ppb = kernel.clocks().drift_ppb;
}

machine::AddressSpace* Cpu::step(Instant limit) {
  Thread& thread = kernel_.scheduler().current();
  const Process& process = thread.process();
  if (process.stopped) [[unlikely]] {
    thread.park();
    return nullptr;
  }
  if (std::exchange(last_tid_, thread.tid()) != thread.tid() && thread.sleep_again()) {
    return nullptr;
  }
  if (process.memory && !process.memory->has_turn()) [[unlikely]] {
    return process.memory.get();
  }
  if (kernel_.machine().needs_warming() && process.memory) {
    kernel_.machine().warm_up(*process.memory, kernel_.now());
  }
  switch (thread.step) {
    case Step::kRun:
    case Step::kClockRead:
      resume(thread, limit);
      break;
    case Step::kCall:
      attempt_call(thread);
      break;
    case Step::kSpun:
      end_rest(thread);
      break;
    case Step::kBegin:
      begin_thread(thread);
      break;
    case Step::kLoad:
      finish_exec(thread);
      break;
    case Step::kExit:
      exit(thread);
      break;
  }
  return nullptr;
}

void Cpu::pay_for_interrupt() {
  if (const Duration owed = kernel_.take_charges(); pays_for_kernel_ && owed > 0ns) {
    busy_until_ = std::max(busy_until_, kernel_.now()) + owed;
  }
}

void Cpu::resume(Thread& thread, Instant limit) {
  Scheduler& scheduler = kernel_.scheduler();
  const Instant slice_end = scheduler.slice_end(kernel_.now());
  if (scheduler.contended()) {
    if (kernel_.now() >= slice_end) {
      scheduler.rotate();
      return;
    }
    limit = std::min(limit, slice_end);
  }
  if (!thread.signal_pending()) [[likely]] {
    run_guest_code(thread, limit);
  } else if (const std::optional<siginfo_t> info = take_handled_signal(thread)) {
    run_handler(thread, *info, thread.signals.blocked);
  }
}

void Cpu::run_guest_code(Thread& thread, Instant limit) {
  const Instant began = kernel_.now();
  // A read that was stopped is repeated, and must answer with the present instant.
  clock_.now = to_ns(thread.step == Step::kClockRead ? began - kClockReadCost : began);
  // When real time is charged, every read stops so that it can include the computing before it.
  clock_.limit = to_ns(std::min(limit, began + 1ns + (measured_ ? 0ns : quick_reading_left_)));
  const Duration host_began = measured_ ? host_cpu_time() : 0ns;
  const machine::Stop stop =
      measured_ ? kernel_.machine().run(*thread.process().memory, thread.context) : computation_.run(thread);
  const Duration computed = measured_ ? host_cpu_time() - host_began : 0ns;

  busy_until_ = began;
  occupy(thread, std::max(at_ns(clock_.now) - began, 0ns));
  quick_reading_left_ -= busy_until_ - began;
  ensure(busy_until_ < limit, "a guest's clock passed its horizon");
  kernel_.advance_to(busy_until_);
  occupy(thread, computed);
  thread.step = Step::kRun;
  on_stop(thread, stop);
}

void Cpu::on_stop(Thread& thread, const machine::Stop& stop) {
  switch (stop.kind) {
    case machine::Stop::Kind::kSyscall:
      ++system_calls_;
      thread.step = Step::kCall;
      occupy(thread, kCallCost);
      quick_reading_left_ = kQuickReadsAfterCall * kClockReadCost;
      kernel_.scheduler().spinners.notify();
      break;
    case machine::Stop::Kind::kClockRead:
      thread.step = Step::kClockRead;
      occupy(thread, charge_clock_read());
      break;
    case machine::Stop::Kind::kFault:
      on_fault(thread, stop);
      break;
    case machine::Stop::Kind::kSpin:
      rest_from_spin(thread);
      break;
    case machine::Stop::Kind::kCounted:
      occupy(thread, Scheduler::kTimeSlice);
      kernel_.scheduler().spinners.notify();
      break;
    case machine::Stop::Kind::kBusy:
    case machine::Stop::Kind::kUncountable:
      busy_until_ = computation_.site_to_count() ? kNever : busy_until_;
      break;
  }
}

// A loop that times some computing until it has taken a microsecond, as .NET's does at start-up, needs a slow read to
// end. Their period is odd, so that it falls on both reads of a pair.
Duration Cpu::charge_clock_read() {
  if (quick_reading_left_ > 0ns || measured_) {
    quick_reading_left_ -= kClockReadCost;
    return kClockReadCost;
  }
  quick_reading_left_ = kQuickReadsAfterSlowOne * kClockReadCost;
  return kSlowClockReadCost;
}

void Cpu::occupy(Thread& thread, Duration span) {
  busy_until_ += span;
  thread.cpu_time += span;
  thread.process().cpu_time += span;
}

void Cpu::on_fault(Thread& thread, const machine::Stop& fault) {
  // A handler that returns to the fault without curing it is a loop, and a loop must let time pass.
  occupy(thread, kCallCost);
  siginfo_t info = make_signal_info(fault.signal, fault.code);
  info.si_addr = reinterpret_cast<void*>(fault.address);
  thread.signals.fault_trap = fault.trap;
  thread.signals.fault_error = fault.error;
  thread.signals.fault_address = fault.signal == SIGSEGV || fault.signal == SIGBUS ? fault.address : 0;
  if (traced_) {
    trace_fault(thread, fault.signal, fault.address);
  }
  force_signal(thread, info);
}

void Cpu::rest_from_spin(Thread& thread) {
  SpinRecord& spin = thread.spin;
  const uint64_t fingerprint = hash64(bytes_of(thread.context.registers), (thread.cpu_time - spin.total_rest).count());
  if (fingerprint == spin.fingerprint) {
    spin.rest = std::min(2 * spin.rest, kLongestSpinRest);
  } else {
    // It has moved on since last time, and may have written what another spins on.
    spin.fingerprint = fingerprint;
    spin.rest = kFirstSpinRest;
    kernel_.scheduler().spinners.notify();
  }
  thread.step = Step::kSpun;
  thread.call.deadline = kernel_.now() + spin.rest;
  thread.wait_on(kernel_.scheduler().spinners);
  thread.sleep();
}

// The loop would have had whatever time the core was idle, and a timer on CPU time may be what ends it.
void Cpu::end_rest(Thread& thread) {
  const Duration idle = kernel_.now() - busy_until_;
  occupy(thread, idle);
  thread.spin.total_rest += idle;
  thread.end_call();
  thread.step = Step::kRun;
}

void Cpu::attempt_call(Thread& thread) {
  const machine::Registers& registers = thread.context.registers;
  const SyscallArguments arguments{registers.rdi, registers.rsi, registers.rdx,
                                   registers.r10, registers.r8,  registers.r9};
  SyscallHandler handler = syscalls.find(registers.rax);
  handler = handler != nullptr ? handler : unknown_call;
  thread.drop_waits();
  thread.bring_credentials();
  const SyscallResult result =
      traced_ ? attempt_traced(thread, syscalls, handler, registers.rax, arguments) : handler(thread, arguments);
  if (const Duration owed = kernel_.take_charges(); pays_for_kernel_) {
    busy_until_ = kernel_.now();
    occupy(thread, owed);
  }
  if (thread.step != Step::kCall) [[unlikely]] {
    thread.end_call();
  } else if (!result.blocked()) {
    finish_call(thread, result.value());
  } else {
    thread.call.retried = true;
    if (thread.signal_pending() && thread.on_signal() != OnSignal::kIgnore) [[unlikely]] {
      interrupt_call(thread);
    } else {
      thread.sleep();
    }
  }
}

// If no handler runs, because the signal stops the process or is ignored by now, the call just goes on.
void Cpu::interrupt_call(Thread& thread) {
  if (thread.call.progress > 0) {
    finish_call(thread, thread.call.progress);
    return;
  }
  const std::optional<siginfo_t> info = take_handled_signal(thread);
  if (!info) {
    return;
  }
  const bool restarts = (thread.process().signals.action(info->si_signo).flags & SA_RESTART) != 0;
  if (thread.on_signal() == OnSignal::kAlwaysRestart || (thread.on_signal() == OnSignal::kRestart && restarts)) {
    thread.context.registers.rip -= kSyscallInstructionBytes;
  } else {
    thread.context.registers.rax = -EINTR;
  }
  const SignalSet mask = thread.call.saved_mask.value_or(thread.signals.blocked);
  thread.end_call();
  run_handler(thread, *info, mask);
}

void Cpu::run_handler(Thread& thread, const siginfo_t& info, SignalSet mask_to_restore) {
  if (traced_) {
    trace_line(thread, "--- " + signal_name(info.si_signo) + " ---");
  }
  thread.step = Step::kRun;
  enter_handler(thread, info, mask_to_restore);
}

void Cpu::exit(Thread& thread) {
  Process& process = thread.process();
  if (!process.exit_status) {
    exit_thread(thread, W_EXITCODE(thread.context.registers.rdi & 0xff, 0));
    return;
  }
  if (traced_) {
    trace_line(thread, "+++ " + describe_exit(*process.exit_status) + " +++");
  }
  exit_process(process, *process.exit_status);
}

}  // namespace simclock::kernel
