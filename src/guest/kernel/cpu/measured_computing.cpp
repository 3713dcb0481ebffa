#include "guest/kernel/cpu/measured_computing.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace simclock::kernel {
namespace {

constexpr uint32_t kReadsBetweenTimings = 16;

Duration cost_of_timing() {
  std::array<Duration, 15> trials{};
  for (Duration& trial : trials) {
    const Duration began = host_cpu_time();
    trial = host_cpu_time() - began;
  }
  std::ranges::sort(trials);
  return trials[trials.size() / 2];
}

}  // namespace

// The vDSO would read the time stamp counter, which traps.
Duration host_cpu_time() {
  timespec reading{};
  syscall(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &reading);
  return *to_duration(reading);
}

MeasuredComputing::MeasuredComputing(Kernel& kernel)
    : kernel_(kernel), speed_(kernel.spec().cpu.speed_thousandths), overhead_(cost_of_timing()) {}

Burst MeasuredComputing::run(Thread& thread) {
  if (thread.step == Step::kClockRead && clock_reads_++ % kReadsBetweenTimings == 0) {
    time_an_empty_burst(thread);
  }
  // A read must include the computing before it.
  stop_next_clock_read(kernel_.machine().clock(), kernel_.now());
  const Duration began = host_cpu_time();
  const machine::Stop stop = kernel_.machine().run(*thread.process().memory, thread.context);
  const Duration computed = host_cpu_time() - began - overhead_ + undercharged_;
  undercharged_ = std::clamp(computed, -overhead_, 0ns);
  return {stop, speed_.scale(std::max(computed, 0ns))};
}

// The thread is about to repeat a clock read. If that stops again, it has done nothing.
void MeasuredComputing::time_an_empty_burst(Thread& thread) {
  machine::ClockPage& clock = kernel_.machine().clock();
  const int64_t limit = std::exchange(clock.limit, clock.now);
  const Duration began = host_cpu_time();
  kernel_.machine().run(*thread.process().memory, thread.context);
  const Duration took = std::min(host_cpu_time() - began, 2 * overhead_);
  clock.limit = limit;
  overhead_ += (took - overhead_) / 8;
}

}  // namespace simclock::kernel
