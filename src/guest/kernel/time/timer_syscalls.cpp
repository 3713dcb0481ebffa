// alarm, itimers and POSIX timers.

#include <sys/syscall.h>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/time/clock_ids.h"
#include "guest/kernel/time/process_timers.h"
#include "guest/kernel/time/time_syscalls.h"

namespace simclock::kernel {
namespace {

// All of a guest's CPU time counts as user time, so the two CPU itimers share a clock.
Result<SignalTimer*> find_itimer(Thread& thread, int which) {
  constexpr std::array kSignals{SIGALRM, SIGVTALRM, SIGPROF};
  if (which < ITIMER_REAL || which > ITIMER_PROF) {
    return Errno{EINVAL};
  }
  Process& process = thread.process();
  const std::array clocks{CLOCK_MONOTONIC, user_time_clock(thread),
                          TRY(resolve_clock(thread, CLOCK_PROCESS_CPUTIME_ID))};
  const siginfo_t signal = make_signal_info(kSignals[which], SI_KERNEL);
  return &ProcessTimers::of(process).itimers.try_emplace(which, process, clocks[which], signal, 0).first->second;
}

Result<SignalTimer*> find_timer(Thread& thread, int id) {
  auto& timers = ProcessTimers::of(thread.process()).created;
  const auto found = timers.find(id);
  return found != timers.end() ? Result<SignalTimer*>{&found->second} : Errno{EINVAL};
}

// Takes an itimerval or an itimerspec.
template <class T>
Result<SignalTimer::Setting> read_setting(UserPtr<T> pointer) {
  const T value = TRY(pointer.read());
  return SignalTimer::Setting{TRY(to_duration(value.it_value)), TRY(to_duration(value.it_interval))};
}

itimerval to_itimerval(const SignalTimer::Setting& setting) {
  // Rounded up, since zero would mean that it is off.
  return {to_timeval(setting.interval), to_timeval(std::chrono::ceil<std::chrono::microseconds>(setting.remaining))};
}

itimerspec to_itimerspec(const SignalTimer::Setting& setting) {
  return {to_timespec(setting.interval), to_timespec(setting.remaining)};
}

SyscallResult sys_alarm(Thread& thread, uint32_t seconds) {
  SignalTimer* timer = TRY(find_itimer(thread, ITIMER_REAL));
  const Duration remaining = timer->setting().remaining;
  timer->start({.remaining = std::chrono::seconds{seconds}}, false);
  return remaining == 0ns ? 0 : std::max<int64_t>(1, (remaining + 500ms) / 1s);
}

SyscallResult sys_getitimer(Thread& thread, int which, UserPtr<itimerval> result) {
  return result.write(to_itimerval(TRY(find_itimer(thread, which))->setting()));
}

SyscallResult sys_setitimer(Thread& thread, int which, UserPtr<itimerval> wanted, UserPtr<itimerval> old) {
  SignalTimer* timer = TRY(find_itimer(thread, which));
  const SignalTimer::Setting previous = timer->setting();
  const SignalTimer::Setting setting = wanted ? TRY(read_setting(wanted)) : SignalTimer::Setting{};
  timer->start(setting, false);
  return old.write_if_set(to_itimerval(previous));
}

// The thread that the event names, or 0 for the whole process.
Result<int> addressee_of(Thread& caller, const sigevent& event) {
  if (event.sigev_notify == SIGEV_NONE) {
    return 0;
  }
  if (!is_signal(event.sigev_signo)) {
    return Errno{EINVAL};
  }
  if (event.sigev_notify == SIGEV_SIGNAL || event.sigev_notify == SIGEV_THREAD) {
    return 0;
  }
  Thread* thread = caller.kernel().processes().find_thread(event._sigev_un._tid);
  if (event.sigev_notify != SIGEV_THREAD_ID || thread == nullptr || &thread->process() != &caller.process()) {
    return Errno{EINVAL};
  }
  return thread->tid();
}

SyscallResult sys_timer_create(Thread& thread, int clock_id, UserPtr<sigevent> wanted, UserPtr<int> result) {
  ProcessTimers& timers = ProcessTimers::of(thread.process());
  const int clock = TRY(resolve_clock_for_waiting(thread, clock_id));
  const int id = timers.next_id;
  sigevent event{};
  event.sigev_signo = SIGALRM;
  event.sigev_value.sival_int = id;
  if (wanted) {
    event = TRY(wanted.read());
  }
  const int tid = TRY(addressee_of(thread, event));
  if (timers.created.size() >= thread.process().limits[RLIMIT_SIGPENDING].rlim_cur) {
    return Errno{EAGAIN};
  }
  TRY(result.write(id));
  siginfo_t signal = make_signal_info(event.sigev_notify == SIGEV_NONE ? 0 : event.sigev_signo, SI_TIMER);
  signal.si_timerid = id;
  signal.si_value = event.sigev_value;
  timers.created.try_emplace(timers.next_id++, thread.process(), clock, signal, tid);
  return 0;
}

SyscallResult sys_timer_settime(Thread& thread, int id, int flags, UserPtr<itimerspec> wanted,
                                UserPtr<itimerspec> old) {
  if (!wanted) {
    return Errno{EINVAL};
  }
  SignalTimer* timer = TRY(find_timer(thread, id));
  const SignalTimer::Setting previous = timer->setting();
  const SignalTimer::Setting setting = TRY(read_setting(wanted));
  timer->start(setting, (flags & TIMER_ABSTIME) != 0);
  return old.write_if_set(to_itimerspec(previous));
}

SyscallResult sys_timer_gettime(Thread& thread, int id, UserPtr<itimerspec> result) {
  return result.write(to_itimerspec(TRY(find_timer(thread, id))->setting()));
}

SyscallResult sys_timer_getoverrun(Thread& thread, int id) { return TRY(find_timer(thread, id))->last_overrun(); }

SyscallResult sys_timer_delete(Thread& thread, int id) {
  return ProcessTimers::of(thread.process()).created.erase(id) > 0 ? Status{} : Errno{EINVAL};
}

}  // namespace

void add_timer_syscalls(SyscallTable& table) {
  table.add<sys_alarm>(SYS_alarm);
  table.add<sys_getitimer>(SYS_getitimer);
  table.add<sys_setitimer>(SYS_setitimer);
  table.add<sys_timer_create>(SYS_timer_create);
  table.add<sys_timer_settime>(SYS_timer_settime);
  table.add<sys_timer_gettime>(SYS_timer_gettime);
  table.add<sys_timer_getoverrun>(SYS_timer_getoverrun);
  table.add<sys_timer_delete>(SYS_timer_delete);
}

}  // namespace simclock::kernel
