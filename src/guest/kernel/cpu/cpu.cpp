#include "guest/kernel/cpu/cpu.h"

#include <sys/wait.h>

#include "base/error.h"
#include "base/hash.h"
#include "base/inlining.h"
#include "guest/kernel/core/call_prices.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/memory/call_inputs.h"
#include "guest/kernel/memory/page_charges.h"
#include "guest/kernel/memory/page_ins.h"
#include "guest/kernel/memory/roaming.h"
#include "guest/kernel/process/call_filter.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/process/seccomp.h"
#include "guest/kernel/signals/frame.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/syscall_groups.h"
#include "guest/kernel/trace/call_trace.h"
#include "guest/kernel/uring/ring_work.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using scenario::Profile;

// How long a spinning thread rests if no other makes a call. It doubles while the thread stays in the same loop, since
// finding it there again takes far more real time than that.
constexpr Duration kFirstSpinRest = 1us;
constexpr Duration kLongestSpinRest = 1h;

// The same in every worker of a build, and constant once guests exist.
constinit SyscallTable syscalls;

SyscallResult unknown_call(Thread& thread, const SyscallArguments&) {
  thread.kernel().warn("unsupported system call: " + syscall_name(thread.context.registers.rax));
  return Errno{ENOSYS};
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
  add_ring_syscalls(syscalls);
}

Cpu::Computing Cpu::computing_for(Kernel& kernel) {
  switch (kernel.spec().cpu.model) {
    case scenario::Cpu::Model::kFree:
      return FreeComputing(kernel);
    case scenario::Cpu::Model::kMeasured:
      return MeasuredComputing(kernel);
    default:
      return ModelledComputing(kernel);
  }
}

Cpu::Cpu(Kernel& kernel)
    : kernel_(kernel),
      clock_(kernel.machine().clock()),
      speed_(kernel.spec().cpu.speed_thousandths),
      computing_(computing_for(kernel)),
      resting_(kernel) {
  kernel.scheduler().set_up(kernel.spec().cpu.cores, is_free() ? Scheduler::kShortTurns : Scheduler::kLinuxTurns,
                            Random(guest::world().scenario().seed, "cores " + kernel.spec().name));
  clock_.cores = kernel.spec().cpu.cores;
  follow(kernel.spec().cpu.speed_thousandths);
}

std::vector<Thread*> Cpu::settled_threads() {
  kernel_.scheduler().settle(kernel_.now());
  std::vector<Thread*> threads;
  for (const Process* process : kernel_.processes().all()) {
    threads.insert(threads.end(), process->threads().begin(), process->threads().end());
  }
  return threads;
}

void Cpu::set_paused(bool paused) {
  for (Thread* thread : settled_threads()) {
    paused ? thread->put_off_debt() : thread->take_up_debt();
  }
  kernel_.scheduler().set_paused(kernel_.now(), paused);
  resting_.set_paused(paused);
}

void Cpu::follow(uint32_t speed_thousandths) {
  if (speed_thousandths != speed_.thousandths()) {
    for (Thread* thread : settled_threads()) {
      thread->scale_debt(speed_.thousandths(), speed_thousandths);
    }
    kernel_.scheduler().scale_kernel_work(kernel_.now(), speed_.thousandths(), speed_thousandths);
  }
  speed_ = Speed(speed_thousandths);
  std::visit([&](auto& computing) { computing.set_speed(speed_thousandths); }, computing_);
  const auto cost_of = [&](scenario::Price price) { return speed_.scale(kernel_.cost_of(price)); };
  if (!is_free()) {
    kernel_.scheduler().set_costs({cost_of(&Profile::wake_up), cost_of(&Profile::context_switch),
                                   cost_of(&Profile::core_wake), speed_.scale(Scheduler::kBatch)});
  }
  // A loop on the clock must let time pass.
  clock_.read_cost =
      std::max(is_free() ? speed_.scale(kFlatClockReadCost) : cost_of(&Profile::clock_read), 1ns).count();
  clock_.monotonic_offset = (kernel_.clocks().monotonic_offset + kernel_.clocks().gained).count();
  clock_.realtime_offset = (kernel_.clocks().realtime_offset + kernel_.clocks().gained).count();
  clock_.drift_ppb = kernel_.clocks().drift_ppb;
}

SIMCLOCK_INLINE_WHEN_LINKED machine::AddressSpace* Cpu::step(Instant limit) {
  Thread* const next = kernel_.scheduler().begin_step(kernel_.now());
  if (next == nullptr) {
    return nullptr;
  }
  Thread& thread = *next;
  const Process& process = thread.process();
  thread.spin.unlink();
  if (process.stopped && !thread.defers_stop()) [[unlikely]] {
    report_stop_if_whole(thread.process());
    thread.park();
    return nullptr;
  }
  if (std::exchange(last_tid_, thread.tid()) != thread.tid() && !process.has_ring_work && thread.sleep_again()) {
    return nullptr;
  }
  if (process.memory && process.memory->keeps_to_yard() && process.memory->has_turn() && may_outgrow_yard(thread))
      [[unlikely]] {
    process.memory->leave_yard();
  }
  if (process.memory && !process.memory->has_turn()) [[unlikely]] {
    return process.memory.get();
  }
  if (kernel_.machine().needs_warming() && process.memory) {
    kernel_.machine().warm_up(*process.memory, kernel_.now());
  }
  const bool refills_caches = !is_free() && std::exchange(last_pids_[thread.core()], process.pid) != process.pid;
  if (refills_caches) {
    kernel_.charge(&Profile::cache_miss, kMissesAfterAnotherProcess);
  }
  // A woken call is attempted before the switch has passed, which saves a step.
  if ((kernel_.scheduler().pay_for_switch() || refills_caches) && thread.step != Step::kCall) {
    return nullptr;
  }
  if (process.has_ring_work && !process.exit_status && !process.stopped) [[unlikely]] {
    process.ring_work->run(thread);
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
    case Step::kPagedIn:
      if (!thread.sleep_while_held()) {
        thread.end_call();
        thread.step = Step::kRun;
      }
      break;
    case Step::kBegin:
      begin_thread(thread);
      break;
    case Step::kLoad:
      if (!thread.sleep_while_held()) {
        thread.end_call();
        thread.is_doomed() ? thread.doom() : finish_exec(thread);
      }
      return nullptr;
    case Step::kExit:
      exit(thread);
      return nullptr;
  }
  if (thread.is_doomed()) [[unlikely]] {
    thread.doom();
  }
  if (process.has_ring_work && !thread.runnable()) [[unlikely]] {
    process.ring_work->wake_a_thread(thread.tid());
  }
  return nullptr;
}

void Cpu::dispatch() {
  Duration work = kernel_.take_charges();
  if (work > kLongestUnbrokenWork && !kernel_.scheduler().idle()) [[unlikely]] {
    owe_kernel_work(kernel_.scheduler().current(), work - kLongestUnbrokenWork);
    work = kLongestUnbrokenWork;
  }
  FreeComputing* const computing = free_computing();
  if (computing != nullptr) {
    computing->note_kernel_work(work);
  }
  kernel_.scheduler().dispatch(kernel_.now(), computing != nullptr ? 0ns : speed_.scale(work));
}

// Unlike a charge, this can be preempted.
void Cpu::owe_kernel_work(Thread& thread, Duration work) {
  if (FreeComputing* const computing = free_computing()) {
    computing->note_kernel_work(work);
  } else {
    thread.owe({.system = speed_.scale(work)});
  }
}

SIMCLOCK_INLINE_WHEN_LINKED void Cpu::resume(Thread& thread, Instant limit) {
  if (!thread.signal_pending()) [[likely]] {
    run_guest_code(thread, limit);
  } else if (const std::optional<siginfo_t> info = take_handled_signal(thread)) {
    run_handler(thread, *info, thread.signals.blocked);
  }
}

// No read answers with an instant that the rest of the guest has not reached, so no thread sees time go back.
SIMCLOCK_INLINE_WHEN_LINKED void Cpu::run_guest_code(Thread& thread, Instant limit) {
  Scheduler& scheduler = kernel_.scheduler();
  const Instant began = kernel_.now();
  if (!is_free() && thread.step != Step::kClockRead) {
    settle_pages_after_wait(thread, speed_);
  }
  const Instant pages_due = is_free() ? kNever : pages_need_attention_at(thread.process(), began);
  limit = std::min(limit, std::max(std::min(scheduler.undisturbed_until(), pages_due), began + 1ns));
  // A read that was stopped is repeated, and must answer with the present instant.
  clock_.now = to_ns(began) - (thread.step == Step::kClockRead ? clock_.read_cost : 0);
  clock_.limit = to_ns(limit);
  clock_.core = thread.core();
  clock_.seccomp_mode = thread.call_filter ? thread.call_filter->mode() : SECCOMP_MODE_DISABLED;
  // The compiler will not inline a visit.
  auto* const modelled = std::get_if<ModelledComputing>(&computing_);
  const Burst burst = modelled != nullptr
                          ? modelled->run(thread)
                          : std::visit([&](auto& computing) { return computing.run(thread); }, computing_);

  const Instant last_read = std::max(at_ns(clock_.now), began);
  ensure(last_read < limit, "a guest's clock passed its horizon");
  kernel_.advance_to(last_read);
  scheduler.note_run(last_read);
  thread.step = Step::kRun;
  const CpuTime cost = on_stop(thread, burst.stop) + CpuTime{.user = burst.computed};
  thread.owe(cost);
  // Which clock reads stop depends on the grants. So `cpu: free` leaves them all out, and the others take them all in.
  thread.process().pages.ran += is_free() ? 0ns : last_read - began;
  if (burst.stop.kind != machine::Stop::Kind::kClockRead) {
    note_probed_faults(thread.process(), cost.total());
  }
  if (!is_free() || burst.stop.kind != machine::Stop::Kind::kClockRead) {
    owe_kernel_work(thread, note_burst(thread, cost.total()));
  }
}

// Returns what the stop itself costs.
CpuTime Cpu::on_stop(Thread& thread, const machine::Stop& stop) {
  switch (stop.kind) {
    case machine::Stop::Kind::kSyscall:
      ++system_calls_;
      last_progress_ = kernel_.now();
      thread.step = Step::kCall;
      ++thread.calls;
      if (FreeComputing* const computing = free_computing()) {
        computing->note_kernel_work(kFlatCallCost);
      }
      return cost_of_entering(is_free() ? nullptr : price_of_call(thread.context.registers.rax));
    case machine::Stop::Kind::kClockRead:
      thread.step = Step::kClockRead;
      return {.user = Duration{clock_.read_cost}};
    case machine::Stop::Kind::kFault:
      if (stop.trap == machine::kPageTrap && thread.process().memory->grow_down_to(stop.address)) {
        note_mapping_call(thread.process());
      } else if (!stop.awaits_page) {
        on_fault(thread, stop);
      } else if (!wait_for_page(thread, stop.address, stop.is_store())) {
        on_fault(thread, {stop.kind, SIGBUS, BUS_ADRERR, stop.address, stop.error, stop.trap});
      }
      // A handler that returns to the fault without curing it is a loop, and a loop must let time pass.
      return cost_of_entering(&Profile::call);
    case machine::Stop::Kind::kSpin:
      return on_spin(thread, stop.address);
    case machine::Stop::Kind::kCounted:
      ++kernel_.chores.interruptions;
      last_progress_ = kernel_.now();
      kernel_.scheduler().spinners.notify();
      return {};
    default:
      return {};
  }
}

// `cpu: free` does not tell the program's time from the kernel's.
CpuTime Cpu::cost_of_entering(scenario::Price price) {
  const Duration cost = std::max(speed_.scale(is_free() ? kFlatCallCost : kernel_.cost_of(price)), 1ns);
  return is_free() ? CpuTime{.user = cost} : CpuTime{.system = cost};
}

void Cpu::on_fault(Thread& thread, const machine::Stop& fault) {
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

// Resting threads get only the time that is left idle. That is their share, unless a thread that does not rest wants
// a core too. Under the other models, a thread rests only if it is the only one awake.
bool Cpu::must_compete_for_a_core() const {
  const Scheduler& scheduler = kernel_.scheduler();
  return is_free() && kernel_.now() < last_progress_ + 2 * scheduler.turns().period && scheduler.runnable_count() > 1 &&
         scheduler.runnable_count() + resting_.count() > scheduler.cores().size();
}

CpuTime Cpu::on_spin(Thread& thread, uint64_t loop) {
  Scheduler& scheduler = kernel_.scheduler();
  SpinRecord& spin = thread.spin;
  const uint64_t fingerprint = hash64(bytes_of(loop), thread.calls);
  if (fingerprint == spin.fingerprint) {
    spin.rest = std::min(2 * spin.rest, kLongestSpinRest);
    if (must_compete_for_a_core()) {
      return {.user = std::min(spin.rest, scheduler.turns().shortest)};
    }
  } else {
    // It has moved on since last time, and may have written what another spins on.
    spin.fingerprint = fingerprint;
    spin.rest = kFirstSpinRest;
    scheduler.spinners.notify();
  }
  resting_.add(thread);
  thread.step = Step::kSpun;
  thread.call.deadline = kernel_.now() + spin.rest;
  thread.wait_on(scheduler.spinners);
  scheduler.forfeit_slice();
  thread.sleep();
  return {};
}

void Cpu::attempt_call(Thread& thread) {
  const machine::Registers& registers = thread.context.registers;
  SyscallArguments arguments{registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9};
  SyscallHandler handler = syscalls.find(registers.rax);
  handler = handler != nullptr ? handler : unknown_call;
  // A call that waits for its inputs has passed its filter.
  const SyscallHandler refusal =
      thread.call_filter && !awaits_source(thread) ? refusal_of_call(thread, arguments) : nullptr;
  handler = refusal != nullptr ? refusal : handler;
  // It may have written what they wait for. Any sooner, and one could retake a lock before this could wait for it.
  kernel_.scheduler().spinners.notify();
  thread.drop_waits();
  thread.call.defers_death = false;
  thread.bring_credentials();
  thread.process().memory->borrowed.clear();
  kernel_.machine().serves_call = true;
  if (refusal == nullptr && waits_for_inputs(thread, syscalls.signature(registers.rax), arguments)) [[unlikely]] {
    kernel_.machine().serves_call = false;
    thread.sleep();
    wait_for_borrowed_pages(thread);
    return;
  }
  const SyscallResult result =
      traced_ ? attempt_traced(thread, syscalls, handler, registers.rax, arguments) : handler(thread, arguments);
  kernel_.machine().serves_call = false;
  const Instant held_until = thread.call.held_until;
  const TimeBase holding_disk = thread.call.holding_disk;
  if (thread.step != Step::kCall) [[unlikely]] {
    thread.end_call();
  } else if (!result.blocked()) {
    thread.finish_call(result.value());
  } else {
    thread.call.retried = true;
    if ((thread.signal_pending() || thread.call.was_stopped) && thread.on_signal() != OnSignal::kIgnore) [[unlikely]] {
      interrupt_call(thread);
    } else {
      thread.sleep();
    }
  }
  if (const auto& memory = thread.process().memory;
      memory && (!memory->borrowed.empty() || held_until != Instant::min())) [[unlikely]] {
    thread.call.holding_disk = holding_disk;  // The end of the call has cleared it.
    wait_for_borrowed_pages(thread, held_until);
  }
}

// No handler runs if the signal stops the process or is ignored by now.
void Cpu::interrupt_call(Thread& thread) {
  if (thread.call.progress > 0) {
    thread.finish_call(thread.call.progress);
    return;
  }
  const std::optional<siginfo_t> info = take_handled_signal(thread);
  if (!info) {
    if (thread.step == Step::kCall) {
      disturb_call(thread);
    }
    return;
  }
  const bool restarts = (thread.process().signals.action(info->si_signo).flags & SA_RESTART) != 0;
  if (thread.on_signal() == OnSignal::kAlwaysRestart || (thread.on_signal() == OnSignal::kRestart && restarts)) {
    thread.back_up_over_call();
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
  const int own_status = W_EXITCODE(thread.context.registers.rdi & 0xff, 0);
  const bool ends_process = process.exit_status || process.threads().size() == 1;
  if (ends_process && (is_kept_from_exit(thread, own_status) || !has_paid_to_leave(thread))) {
    return;
  }
  if (!process.exit_status) {
    exit_thread(thread, own_status);
    return;
  }
  if (traced_) {
    trace_line(thread, "+++ " + describe_exit(*process.exit_status) + " +++");
  }
  exit_process(process, *process.exit_status);
}

// A process's pages go back in a step of their own, while it still has a thread that can owe for them.
bool Cpu::has_paid_to_leave(Thread& thread) {
  PageAccount& account = thread.process().pages;
  if (is_free() || account.leaver == thread.tid()) {
    return true;
  }
  if (account.leaver == 0) {
    note_leaving(thread.process());
    account.leaver = thread.tid();
  } else {
    thread.park();
  }
  return false;
}

}  // namespace simclock::kernel
