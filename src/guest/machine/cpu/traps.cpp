#include "guest/machine/cpu/traps.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>
#include <x86intrin.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/error.h"
#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/processes/shutters.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/telltales/vsyscall.h"

// From the linker.
extern "C" const char __executable_start[], etext[];  // NOLINT(bugprone-reserved-identifier)

namespace simclock::machine {
namespace {

constexpr std::array kHandledSignals{SIGSYS, SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, kTickSignal, kAlarmSignal};
constexpr size_t kSignalStackBytes = 256 * kKiB;

// Each may come inside the handler of the one before, so the signal stack must hold that many frames.
constexpr int kMostRepeatedRings = 16;

std::atomic<int> translated_ticks;
std::atomic<int> rings_left;
std::atomic<Duration> between_rings;

Range between(const void* start, const void* end) {
  return {reinterpret_cast<uint64_t>(start), reinterpret_cast<uint64_t>(end)};
}

Range worker_code() { return between(__executable_start, etext); }

bool is_in_vdso(uint64_t address) {
  return Slot::holding(reinterpret_cast<uint64_t>(simclock_switch.context)).vdso().contains(address);
}

// Both are under a second.
void set_timer(__itimer_which which, Duration first, Duration period) {
  const itimerval timer{.it_interval = {0, period / 1us}, .it_value = {0, first / 1us}};
  setitimer(which, &timer, nullptr);
}

// A periodic timer would ring again before the handler had begun, for ever, on a host that is slow to deliver signals.
void ring_again() {
  if (rings_left > 0) {
    --rings_left;
    set_timer(ITIMER_REAL, between_rings, 0ns);
  }
}

// The trap on the time-stamp counter catches the worker's own libraries too. They get true answers, slowly.
bool emulate_for_worker(greg_t* registers) {
  const auto decoded = Decoded::from({reinterpret_cast<const uint8_t*>(registers[REG_RIP]), kLongestInstruction});
  if (!decoded || !reads_clock(decoded->instruction)) {
    return false;
  }
  prctl(PR_SET_TSC, PR_TSC_ENABLE);
  unsigned cpu = 0;
  const uint64_t count = __rdtscp(&cpu);
  prctl(PR_SET_TSC, PR_TSC_SIGSEGV);
  registers[REG_RAX] = static_cast<uint32_t>(count);
  registers[REG_RDX] = static_cast<uint32_t>(count >> 32);
  if (telltale_of(decoded->instruction) == Telltale::kRdtscp) {
    registers[REG_RCX] = cpu;
  }
  registers[REG_RIP] += decoded->instruction.length;
  return true;
}

bool recover_in_worker(const siginfo_t& info, greg_t* registers, bool on_guests_behalf) {
  const auto address = static_cast<uint64_t>(registers[REG_RIP]);
  if (info.si_signo == SIGSEGV && shutters::open(reinterpret_cast<uint64_t>(info.si_addr))) {
    return true;
  }
  if (between(reinterpret_cast<const void*>(simclock_copy), simclock_copy_failed).contains(address)) {
    simclock_switch.copy_fault_address = reinterpret_cast<uint64_t>(info.si_addr);
    simclock_switch.copy_fault_signal = info.si_signo;
    registers[REG_RIP] = reinterpret_cast<greg_t>(simclock_copy_failed);
    return true;
  }
  if (between(reinterpret_cast<const void*>(simclock_enter), simclock_enter_end).contains(address)) {
    simclock_leave(Exit::kUnresumable);
  }
  if (info.si_signo == SIGTRAP && on_guests_behalf) {  // A guest stepped itself through the vDSO.
    registers[REG_EFL] &= ~static_cast<greg_t>(HostCpu::kTrapFlag);
    return true;
  }
  return info.si_signo == SIGSEGV && info.si_code == SI_KERNEL && emulate_for_worker(registers);
}

void install_handlers() {
  const stack_t stack{.ss_sp = host_memory::allocate(kSignalStackBytes, MAP_PRIVATE), .ss_size = kSignalStackBytes};
  if (sigaltstack(&stack, nullptr) != 0) {
    throw_errno("making a signal stack");
  }
  // The kernel's own form, since the C library's sigreturn lies where calls are trapped.
  // Nothing is blocked in a handler, so that leaving one needs no sigreturn.
  constexpr uint64_t kHasRestorer = 0x04000000;
  const struct {
    void (*handler)(int, siginfo_t*, void*) = simclock_signal_entry;
    uint64_t flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER | SA_RESTART | kHasRestorer;
    void (*restorer)() = simclock_signal_return;
    uint64_t mask = 0;
  } action;
  sigset_t handled;
  sigemptyset(&handled);
  for (const int signal : kHandledSignals) {
    syscall(SYS_rt_sigaction, signal, &action, nullptr, sizeof action.mask);
    sigaddset(&handled, signal);
  }
  sigprocmask(SIG_UNBLOCK, &handled, nullptr);
}

void handle_signal(int signal, const siginfo_t* info, ucontext_t* frame, bool guest_has_cpu) {
  greg_t* registers = frame->uc_mcontext.gregs;
  const auto address = static_cast<uint64_t>(registers[REG_RIP]);
  const bool in_guest = guest_has_cpu && !worker_code().contains(address);
  const bool sent_from_outside = info->si_code <= 0;
  const bool is_timer = signal == kTickSignal || signal == kAlarmSignal;
  if (signal == kAlarmSignal) {
    ring_again();
  }
  if (is_timer && kTranslations.contains(address)) {
    translated_ticks += signal == kTickSignal ? 1 : 0;
    return;
  }
  if (is_timer && (!in_guest || is_in_vdso(address))) {
    return;
  }
  if (in_guest && (is_timer || !sent_from_outside)) {
    HostCpu::leave_by_signal(*info, *frame);
  }
  const int saved_errno = errno;
  if (sent_from_outside || !recover_in_worker(*info, registers, guest_has_cpu)) {
    ::signal(signal, SIG_DFL);
    // A fault comes again on return, and then the core dump shows where.
    if (sent_from_outside || signal == SIGTRAP || signal == SIGSYS) {
      kill(getpid(), signal);
    }
  }
  errno = saved_errno;
}

}  // namespace

// `in_guest` is off meanwhile, or the C library's calls would be trapped.
extern "C" void simclock_handle_signal(int signal, const siginfo_t* info, ucontext_t* frame) {
  const uint8_t in_guest = std::exchange(simclock_switch.in_guest, 0);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  handle_signal(signal, info, frame, in_guest != 0);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  simclock_switch.in_guest = in_guest;
}

void set_alarm(Duration first, Duration period) {
  between_rings = period;
  rings_left = period > 0ns ? kMostRepeatedRings : 0;
  set_timer(ITIMER_REAL, first, 0ns);
}

int take_translated_ticks() { return translated_ticks != 0 ? translated_ticks.exchange(0) : 0; }

void install_traps() {
  install_handlers();
  arm_this_process();
  trap_vsyscalls();
}

void trap_time_stamps() {
  static bool is_trapped = false;  // A fork inherits both.
  if (!std::exchange(is_trapped, true) && prctl(PR_SET_TSC, PR_TSC_SIGSEGV) != 0) {
    throw InputError("this host does not let rdtsc be trapped");
  }
}

void arm_this_process() {
  const Range allowed = worker_code();
  if (prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, allowed.start, allowed.size(),
            &simclock_switch.in_guest) != 0) {
    throw InputError("this host lacks Syscall User Dispatch, which needs Linux 5.11 or later");
  }
  // It counts user time only, so it does not interrupt the worker's own system calls.
  set_timer(ITIMER_VIRTUAL, Machine::kTick, Machine::kTick);
}

}  // namespace simclock::machine
