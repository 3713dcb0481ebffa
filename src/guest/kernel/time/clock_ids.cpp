#include "guest/kernel/time/clock_ids.h"

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"

namespace simclock::kernel {
namespace {

// Linux too looks at CPU timers only on its tick.
constexpr Duration kCpuTimerTick = 1ms;

// A negative clock id packs an owner's id with three bits of kind.
constexpr int kPerThread = 4;
constexpr int kKindMask = 3;
constexpr int kUserTime = 1;
constexpr int kSchedulerTime = 2;

constexpr int owner_of(int clock) { return ~(clock >> 3); }
constexpr int cpu_clock(int owner, bool per_thread) {
  return static_cast<int>(~static_cast<unsigned>(owner) << 3) | (per_thread ? kPerThread : 0) | kSchedulerTime;
}

int own_cpu_clock(Thread& caller, bool per_thread) {
  return cpu_clock(per_thread ? caller.tid() : caller.process().pid, per_thread);
}

Duration part_of(const CpuTime& time, int clock) { return (clock & kKindMask) == kUserTime ? time.user : time.total(); }

}  // namespace

int user_time_clock(Thread& caller) { return (own_cpu_clock(caller, false) & ~kKindMask) | kUserTime; }

Result<int> resolve_clock(Thread& caller, int clock) {
  if (clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID) {
    return own_cpu_clock(caller, clock == CLOCK_THREAD_CPUTIME_ID);
  }
  if (!is_cpu_clock(clock)) {
    return clock <= CLOCK_BOOTTIME_ALARM || clock == CLOCK_TAI ? Result<int>{clock} : Errno{EINVAL};
  }
  if ((clock & kKindMask) > kSchedulerTime) {
    return Errno{EINVAL};
  }
  if (owner_of(clock) == 0) {
    return (own_cpu_clock(caller, (clock & kPerThread) != 0) & ~kKindMask) | (clock & kKindMask);
  }
  TRY(read_clock(caller.kernel(), clock));
  return clock;
}

Result<int> resolve_clock_for_waiting(Thread& caller, int clock) {
  if (clock == CLOCK_MONOTONIC_RAW || is_coarse_clock(clock)) {
    return Errno{EOPNOTSUPP};
  }
  if ((clock == CLOCK_REALTIME_ALARM || clock == CLOCK_BOOTTIME_ALARM) &&
      !caller.process().credentials.has(CAP_WAKE_ALARM)) {
    return Errno{EPERM};
  }
  return resolve_clock(caller, clock);
}

Result<Duration> read_clock(Kernel& kernel, int clock) {
  if (!is_cpu_clock(clock)) {
    const Duration since_tick = is_coarse_clock(clock) ? kernel.monotonic() % Clocks::kTick : 0ns;
    return (is_realtime_clock(clock) ? kernel.realtime() : kernel.monotonic()) - since_tick;
  }
  if ((clock & kPerThread) != 0) {
    const Thread* thread = kernel.processes().find_thread(owner_of(clock));
    return thread != nullptr ? Result<Duration>{part_of(thread->cpu_time, clock)} : Errno{EINVAL};
  }
  const Process* process = kernel.processes().find(owner_of(clock));
  return process != nullptr ? Result<Duration>{part_of(process->cpu_time, clock)} : Errno{EINVAL};
}

Instant next_look_at_clock(Kernel& kernel, int clock, Duration reading) {
  if (!is_cpu_clock(clock)) {
    return kernel.when_clock_reads(clock, reading);
  }
  const Result<Duration> used = read_clock(kernel, clock);
  const int64_t cores = (clock & kPerThread) != 0 ? 1 : std::ssize(kernel.scheduler().cores());
  return used ? kernel.after(std::max((reading - *used) / cores, kCpuTimerTick)) : kNever;
}

}  // namespace simclock::kernel
