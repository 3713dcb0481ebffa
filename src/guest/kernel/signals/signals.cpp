#include "guest/kernel/signals/signals.h"

#include <sys/epoll.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/time/process_timers.h"

namespace simclock::kernel {
namespace {

constexpr SignalSet kIgnoredByDefault =
    signal_bit(SIGCHLD) | signal_bit(SIGCONT) | signal_bit(SIGURG) | signal_bit(SIGWINCH);

bool blocks(const Thread& thread, int signal) { return (thread.signals.blocked & signal_bit(signal)) != 0; }
bool awaits(const Thread& thread, int signal) { return (thread.signals.awaited & signal_bit(signal)) != 0; }

// These happen as the signal is sent, even if it is blocked or ignored.
void apply_job_control(Process& process, int signal) {
  if (signal == SIGCONT) {
    discard_signals(process, kStopSignals);
    continue_process(process);
  } else if ((signal_bit(signal) & kStopSignals) != 0) {
    discard_signals(process, signal_bit(SIGCONT));
  }
}

// As on Linux, the main thread is asked before the rest.
Thread* choose_taker(Process& process, int signal, Thread* asked_first) {
  if (asked_first != nullptr && !blocks(*asked_first, signal)) {
    return asked_first;
  }
  for (Thread* thread : process.threads()) {
    if (!blocks(*thread, signal)) {
      return thread;
    }
  }
  return nullptr;
}

void alert(Thread& taker, int signal) {
  Process& process = taker.process();
  const bool fatal = disposition_of(process, signal) == Disposition::kTerminate && !awaits(taker, signal);
  if (fatal && (!process.stopped || signal == SIGKILL)) {
    die_of(taker, signal);
  } else {
    taker.set_signal_pending(true);
    taker.wake();
  }
}

// Returns whether the signal was queued. `addressee` decides whether an ignored signal is kept.
bool post(Thread& addressee, PendingSignals& queue, const siginfo_t& info) {
  Process& process = addressee.process();
  const int signal = info.si_signo;
  if (process.exit_status) {
    return false;
  }
  apply_job_control(process, signal);
  if (disposition_of(process, signal) == Disposition::kIgnore && !blocks(addressee, signal) &&
      !awaits(addressee, signal)) {
    return false;
  }
  queue.add(info);
  process.kernel().processes().signal_arrivals.notify(EPOLLIN);
  return true;
}

}  // namespace

Disposition disposition_of(const Process& process, int signal) {
  const uint64_t handler = process.signals.action(signal).handler;
  if (handler != SignalAction::kDefault) {
    return handler == SignalAction::kIgnore ? Disposition::kIgnore : Disposition::kHandle;
  }
  if ((signal_bit(signal) & kIgnoredByDefault) != 0) {
    return Disposition::kIgnore;
  }
  return (signal_bit(signal) & kStopSignals) != 0 ? Disposition::kStop : Disposition::kTerminate;
}

void send_signal(Process& process, const siginfo_t& info, Thread* asked_first) {
  if (!process.zombie() && post(*process.threads().front(), process.signals.pending, info)) {
    if (Thread* taker = choose_taker(process, info.si_signo, asked_first)) {
      alert(*taker, info.si_signo);
    }
  }
}

void send_signal(Thread& thread, const siginfo_t& info) {
  if (post(thread, thread.signals.pending, info) && !blocks(thread, info.si_signo)) {
    alert(thread, info.si_signo);
  }
}

void force_signal(Thread& thread, const siginfo_t& info) {
  if (blocks(thread, info.si_signo) || disposition_of(thread.process(), info.si_signo) != Disposition::kHandle) {
    die_of(thread, info.si_signo);
  } else {
    send_signal(thread, info);
  }
}

void die_of(Thread& taker, int signal) {
  if (!taker.process().exit_status) {
    taker.process().signalled_tid = taker.tid();
  }
  doom(taker.process(), signal);
}

void doom(Process& process, int status) {
  if (!process.exit_status) {
    process.exit_status = status;
    process.stopped = false;
    process.kernel().processes().init->on_death(process, status);
    // The first of them to get the core ends them all, unless the disk holds one.
    std::ranges::for_each(process.threads(), &Thread::doom);
  }
}

void discard_signals(Process& process, SignalSet signals) {
  process.signals.pending.discard(signals);
  for (Thread* thread : process.threads()) {
    thread->signals.pending.discard(signals);
  }
}

SignalSet pending_signals(Thread& thread) {
  return thread.signals.pending.set() | thread.process().signals.pending.set();
}

void refresh_signal_pending(Thread& thread) {
  thread.set_signal_pending((pending_signals(thread) & ~thread.signals.blocked) != 0);
}

void set_blocked_signals(Thread& thread, SignalSet blocked) {
  blocked &= ~kUnblockableSignals;
  pass_on_signals(thread, blocked & ~thread.signals.blocked);
  thread.signals.blocked = blocked;
  refresh_signal_pending(thread);
}

void pass_on_signals(Thread& thread, SignalSet signals) {
  signals &= thread.process().signals.pending.set();
  if (signals == 0) {
    return;
  }
  for (Thread* other : thread.process().threads()) {
    if (other != &thread && (signals & ~other->signals.blocked) != 0) {
      signals &= other->signals.blocked;
      other->set_signal_pending(true);
      other->wake();
    }
  }
}

std::optional<siginfo_t> take_signal(Thread& thread, SignalSet wanted) {
  Process& process = thread.process();
  std::optional<siginfo_t> info = thread.signals.pending.take(wanted);
  if (!info) {
    info = process.signals.pending.take(wanted);
  }
  refresh_signal_pending(thread);
  if (info && info->si_code == SI_TIMER && process.timers) {
    process.timers->on_signal_taken(*info);
  }
  return info;
}

std::optional<siginfo_t> take_handled_signal(Thread& thread) {
  Process& process = thread.process();
  while (!process.stopped && !process.exit_status) {
    const std::optional<siginfo_t> info = take_signal(thread, ~thread.signals.blocked);
    if (!info) {
      break;
    }
    switch (disposition_of(process, info->si_signo)) {
      case Disposition::kHandle:
        return info;
      case Disposition::kIgnore:
        break;
      case Disposition::kStop:
        stop_process(process, info->si_signo);
        break;
      case Disposition::kTerminate:
        die_of(thread, info->si_signo);
        break;
    }
  }
  return std::nullopt;
}

void put_signals_before_calls(Process& process) {
  for (Thread* thread : process.threads()) {
    if (!thread->signal_pending() || process.stopped) {
      continue;
    }
    // It holds all of the threads, however long this one would wait for a core.
    for (const int signal : {SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU}) {
      const bool stops = !blocks(*thread, signal) && !awaits(*thread, signal) && !process.stopped &&
                         disposition_of(process, signal) == Disposition::kStop;
      if (stops && take_signal(*thread, signal_bit(signal))) {
        stop_process(process, signal);
      }
    }
    const bool has_begun = thread->call.retried || thread->call.unreadable_inputs.has_value();
    if (thread->signal_pending() && thread->step == Step::kCall && !has_begun) {
      thread->back_up_over_call();
      thread->step = Step::kRun;
    }
  }
}

void Thread::raise(int signal) { send_signal(*this, make_signal_info(signal, SI_USER, process_)); }

void Thread::use_signal_mask_for_call(uint64_t mask) {
  if (!call.saved_mask) {
    call.saved_mask = signals.blocked;
    set_blocked_signals(*this, mask);
  }
}

void Thread::finish_call(int64_t result) {
  context.registers.rax = result;
  step = Step::kRun;
  if (call.saved_mask) [[unlikely]] {
    set_blocked_signals(*this, *call.saved_mask);
  }
  end_call();
}

void ProcessTable::send_signal(int target, int signal) {
  const siginfo_t info = make_signal_info(signal, SI_KERNEL);
  if (target < 0) {
    for (Process* member : members_of_group(-target)) {
      kernel::send_signal(*member, info);
    }
  } else if (Process* process = find(target)) {
    kernel::send_signal(*process, info);
  } else if (Thread* thread = find_thread(target)) {
    kernel::send_signal(*thread, info);
  }
}

}  // namespace simclock::kernel
