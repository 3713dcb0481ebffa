#include "guest/kernel/cpu/measured_computing.h"

#include <algorithm>
#include <array>

#include "guest/kernel/cpu/shared_locks.h"
#include "guest/machine/cpu/host_usage.h"
#include "guest/machine/observers/spin_finder.h"
#include "guest/machine/processes/shutters.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using machine::host_cpu_time;
using machine::Stop;

constexpr uint32_t kReadsBetweenTimings = 16;
// While another core may want the same lock. Any shorter, and the alarm would often ring before the thread had begun.
constexpr Duration kShortestSharedBurst = 2us;
constexpr Duration kSpreadOfSharedBursts = 10us;
// Far longer than a signal takes, so that the time tells which ring it was that stopped a thread.
constexpr Duration kBetweenRings = 250us;
constexpr Duration kLargestErrorOfTraps = 2us;

// Asks for a look once the thread has computed through a whole tick.
void note_busy_ticks(Thread& thread, const Stop& stop) {
  uint32_t& ticks = thread.bursts_with_no_call;
  if (stop.kind == Stop::Kind::kBusy) {
    thread.context.steps_to_find_spin = ++ticks > 1 ? machine::SpinFinder::steps_for_look(ticks) : 0;
  } else if (stop.kind != Stop::Kind::kAlarm) {
    ticks = 0;
  }
}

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

MeasuredComputing::MeasuredComputing(Kernel& kernel)
    : kernel_(kernel),
      speed_(kernel.spec().cpu.speed_thousandths),
      random_(guest::world().scenario().seed, "stretches " + kernel.spec().name),
      timing_(cost_of_timing()),
      overhead_(timing_) {}

Burst MeasuredComputing::run(Thread& thread) {
  if (thread.step == Step::kClockRead && clock_reads_++ % kReadsBetweenTimings == 0) {
    time_an_empty_burst(thread);
  }
  // A read must include the computing before it.
  stop_next_clock_read(kernel_.machine().clock(), kernel_.now());
  if (const std::optional<Stop> stop = look_for_spin(thread)) {
    return {*stop};
  }
  machine::shutters::shut();  // Its time is not the program's.
  const uint64_t faults_before = machine::host_page_faults();
  const Burst burst = may_contend_for_a_lock(thread) ? run_briefly(thread) : run_timed(thread, host_cpu_time());
  thread.process().pages.timed_faults += machine::host_page_faults() - faults_before;
  note_busy_ticks(thread, burst.stop);
  const auto [in_traps, ended_by_trap] = kernel_.machine().take_traps();
  // A trap's time takes in entering and leaving the thread, which must not be left out twice.
  const Duration computed = burst.computed - in_traps + undercharged_ + (ended_by_trap ? overhead_ - timing_ : 0ns);
  undercharged_ = std::clamp(computed, -overhead_ - std::min(in_traps / 2, kLargestErrorOfTraps), 0ns);
  return {burst.stop, speed_.scale(std::max(computed, 0ns))};
}

// The look runs from translations, and is not charged.
std::optional<Stop> MeasuredComputing::look_for_spin(Thread& thread) {
  const std::optional<Stop> stop = kernel_.machine().look_for_spin(*thread.process().memory, thread.context, 0);
  if (stop && stop->kind != Stop::Kind::kSpin) {
    thread.bursts_with_no_call = 0;
  }
  return stop;
}

// Setting the alarm and taking its signal can each take longer than the burst, and neither is the program's time.
Burst MeasuredComputing::run_briefly(Thread& thread) {
  // At random, so that bursts do not all end at the same point of a loop.
  const Duration wanted = kShortestSharedBurst + Duration{random_.below(kSpreadOfSharedBursts.count())};
  const Duration first_ring = std::chrono::ceil<std::chrono::microseconds>(cost_of_alarm_ + wanted);
  const Duration before = host_cpu_time();
  const machine::Machine::Alarm alarm(first_ring, kBetweenRings);
  const Duration began = host_cpu_time();
  Burst burst = run_timed(thread, began);
  cost_of_alarm_ += (std::min(began - before, first_ring) - cost_of_alarm_) / 8;
  if (burst.stop.kind == Stop::Kind::kAlarm) {
    const Duration since_ring = std::max(began - before + burst.computed - first_ring, 0ns) % kBetweenRings;
    burst.computed -= since_ring;
  }
  return burst;
}

Burst MeasuredComputing::run_timed(Thread& thread, Duration began) {
  const Stop stop = kernel_.machine().run(*thread.process().memory, thread.context);
  return {stop, host_cpu_time() - began - overhead_};
}

// The thread is about to repeat a clock read. If that stops again, it has done nothing.
void MeasuredComputing::time_an_empty_burst(Thread& thread) {
  machine::ClockPage& clock = kernel_.machine().clock();
  const int64_t limit = std::exchange(clock.limit, clock.now);
  const Duration before = host_cpu_time();
  const Duration began = host_cpu_time();
  kernel_.machine().run(*thread.process().memory, thread.context);
  const Duration took = std::min(host_cpu_time() - began, 2 * overhead_);
  const bool was_trapped = kernel_.machine().take_traps().ended_run;
  clock.limit = limit;
  if (!was_trapped) {
    overhead_ += (took - overhead_) / 8;
    timing_ += (std::min(began - before, 2 * timing_) - timing_) / 8;
  }
}

}  // namespace simclock::kernel
