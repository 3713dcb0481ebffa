// Reading clocks, and sleeping on them.

#include "guest/kernel/time/time_syscalls.h"

#include <sys/syscall.h>
#include <sys/timex.h>

#include "guest/guest.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/syscall_groups.h"
#include "guest/kernel/time/clock_ids.h"

namespace simclock::kernel {
namespace {

SyscallResult sys_clock_gettime(Thread& thread, int clock_id, UserPtr<timespec> result) {
  const int clock = TRY(resolve_clock(thread, clock_id));
  return result.write(to_timespec(TRY(read_clock(thread.kernel(), clock))));
}

SyscallResult sys_clock_getres(Thread& thread, int clock, UserPtr<timespec> result) {
  TRY(resolve_clock(thread, clock));
  return result.write_if_set(to_timespec(is_coarse_clock(clock) ? Clocks::kTick : 1ns));
}

SyscallResult sys_gettimeofday(Thread& thread, UserPtr<timeval> result, UserPtr<struct timezone> zone) {
  TRY(result.write_if_set(to_timeval(thread.kernel().realtime())));
  return zone.write_if_set({});
}

SyscallResult sys_time(Thread& thread, UserPtr<time_t> result) {
  const time_t seconds = thread.kernel().realtime() / 1s;
  TRY(result.write_if_set(seconds));
  return seconds;
}

// The scenario alone sets a guest's clock, so even root lacks CAP_SYS_TIME, as in a container.
SyscallResult sys_set_clock(Thread& thread) {
  if (thread.process().credentials.has(CAP_SYS_TIME)) {
    thread.kernel().warn(guest::kWarningOfClocks);
  }
  return Errno{EPERM};
}

SyscallResult sys_adjtimex(Thread& thread, UserPtr<timex> state) {
  const unsigned modes = TRY(state.as<unsigned>().read());
  if (modes != 0 && modes != ADJ_OFFSET_SS_READ) {
    return sys_set_clock(thread);
  }
  timex answer;
  std::memset(&answer, 0, sizeof answer);
  answer.precision = 1;
  answer.tick = kClockTick / 1us;
  answer.time = to_timeval(thread.kernel().realtime());
  TRY(state.write(answer));
  return TIME_OK;
}

SyscallResult sys_clock_adjtime(Thread& thread, int clock, UserPtr<timex> state) {
  return clock == CLOCK_REALTIME ? sys_adjtimex(thread, state) : Errno{EOPNOTSUPP};
}

SyscallResult sys_clock_nanosleep(Thread& thread, int clock_id, int flags, UserPtr<timespec> request,
                                  UserPtr<timespec> remaining) {
  if (clock_id == CLOCK_THREAD_CPUTIME_ID) {
    return Errno{EOPNOTSUPP};
  }
  const bool absolute = (flags & TIMER_ABSTIME) != 0;
  const int clock = clock_to_count_on(TRY(resolve_clock_for_waiting(thread, clock_id)), absolute);
  thread.call.deadline_base = base_of(clock);
  const Duration reading = TRY(read_clock(thread.kernel(), clock));
  if (!thread.call.retried) {
    const Duration asked = TRY(read_duration(request));
    thread.sleep_target = absolute ? asked : reading + std::min(asked, kForever);
  }
  const Duration target = thread.sleep_target;
  if (reading >= target) {
    return 0;
  }
  if (thread.signal_pending() && !absolute) {
    TRY(remaining.write_if_set(to_timespec(target - reading)));
  }
  thread.call.deadline = next_look_at_clock(thread.kernel(), clock, target);
  return thread.block(OnSignal::kInterrupt);
}

SyscallResult sys_nanosleep(Thread& thread, UserPtr<timespec> request, UserPtr<timespec> remaining) {
  return sys_clock_nanosleep(thread, CLOCK_MONOTONIC, 0, request, remaining);
}

}  // namespace

void add_time_syscalls(SyscallTable& table) {
  table.add<sys_clock_gettime>(SYS_clock_gettime);
  table.add<sys_clock_getres>(SYS_clock_getres);
  table.add<sys_gettimeofday>(SYS_gettimeofday);
  table.add<sys_time>(SYS_time);
  table.add<sys_set_clock>(SYS_clock_settime);
  table.add<sys_set_clock>(SYS_settimeofday);
  table.add<sys_adjtimex>(SYS_adjtimex);
  table.add<sys_clock_adjtime>(SYS_clock_adjtime);
  table.add<sys_clock_nanosleep>(SYS_clock_nanosleep);
  table.add<sys_nanosleep>(SYS_nanosleep);
  add_timer_syscalls(table);
}

}  // namespace simclock::kernel
