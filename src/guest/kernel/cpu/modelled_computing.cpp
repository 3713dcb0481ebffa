#include "guest/kernel/cpu/modelled_computing.h"

#include <algorithm>

#include "base/hash.h"
#include "guest/kernel/cpu/speed.h"
#include "guest/machine/stepping/spin_watch.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using machine::Stop;
using machine::Work;

constexpr int kFractionBits = 32;
constexpr uint64_t kPicosecondsInANanosecond = 1000;
// A look takes as much real time as several stretches.
constexpr uint32_t kStretchesBetweenLooks = 16;

uint64_t ns_per_work(const Kernel& kernel) {
  const __uint128_t cycle = static_cast<__uint128_t>(kernel.profile().cycle.count()) << kFractionBits;
  const uint64_t divisor = kPicosecondsInANanosecond * machine::kWorkPerCycle * kernel.spec().cpu.speed_thousandths;
  return std::max<uint64_t>(cycle * Speed::kUsual / divisor, 2);
}

machine::MissPrices miss_prices(const scenario::Profile& profile) {
  const auto work_of = [&](scenario::Picoseconds time) { return time * machine::kWorkPerCycle / profile.cycle; };
  return {work_of(profile.branch_miss), work_of(profile.cache_miss), work_of(profile.memory_miss)};
}

}  // namespace

ModelledComputing::ModelledComputing(Kernel& kernel)
    : kernel_(kernel),
      ns_per_work_(ns_per_work(kernel)),
      work_per_ns_(~uint64_t{0} / ns_per_work_),
      random_(guest::world().scenario().seed, "stretches " + kernel.spec().name),
      miss_prices_(miss_prices(kernel.profile())) {}

Stretch ModelledComputing::run(Thread& thread) {
  machine::Machine& machine = kernel_.machine();
  machine::AddressSpace& memory = *thread.process().memory;
  uint32_t& in_a_row = thread.stretches_with_no_call;
  stop_next_clock_read(machine.clock(), kernel_.now());
  if (thread.step != Step::kClockRead) {
    if (in_a_row > 0 && may_be_spinning(thread)) [[unlikely]] {
      const size_t steps = machine::SpinWatch::steps_for_look(in_a_row / kStretchesBetweenLooks);
      const Stop stop = machine.run_counted(memory, thread.context, 1, steps);
      if (stop.kind != Stop::Kind::kCounted && stop.kind != Stop::Kind::kUncountable) {
        in_a_row = stop.kind == Stop::Kind::kSpin ? in_a_row : 0;
        return {stop};
      }
    }
    memory.sampler.begin_stretch(miss_prices_, memory.slot(), in_a_row > 0 ? thread.context.registers.rip : 0);
    const auto allowed = static_cast<Work>(allowance_for(thread).count() * __int128_t{work_per_ns_} >> kFractionBits);
    thread.budget = std::max<Work>(memory.sampler.price_within(allowed), 1);
  }
  const Work before = thread.budget;
  const Stop stop = machine.run_metered(memory, thread.context, thread.budget, memory.sampler.observer());
  in_a_row = stop.kind == Stop::Kind::kCounted ? in_a_row + 1 : 0;
  return {stop, time_of(memory.sampler.correct(before - thread.budget))};
}

// The one place where work becomes time.
Duration ModelledComputing::time_of(Work work) {
  const __uint128_t time = static_cast<__uint128_t>(work) * ns_per_work_ + fraction_;
  fraction_ = static_cast<uint32_t>(time);
  return Duration{static_cast<int64_t>(time >> kFractionBits)};
}

Duration ModelledComputing::allowance_for(Thread& thread) {
  Instant end = std::min(kernel_.now() + kLongestStretch, kernel_.timers().next_deadline());
  bool shared = false;
  for (const Core& core : kernel_.scheduler().cores()) {
    if (core.current != nullptr && &core.current->thread != &thread) {
      shared = shared || core.current->thread.process().memory == thread.process().memory;
      // It has probably come for a lock, and should find it as it is at that instant.
      end = core.just_woken ? std::min(end, core.next_step) : end;
    }
  }
  // At random, so that stretches do not all end at the same point of a loop.
  return std::min(end - kernel_.now(), shared ? Duration{random_.below(2 * kSharedStretch.count())} : kLongestStretch);
}

// With others running, a spin would be woken too often for a rest to save anything. Registers that have come back are
// only a sign, which spares real computations the looks.
bool ModelledComputing::may_be_spinning(Thread& thread) const {
  if (kernel_.scheduler().runnable_count() > 1) {
    return false;
  }
  SpinRecord& spin = thread.spin;
  machine::Registers registers = thread.context.registers;
  registers.rflags = 0;
  const uint64_t state = hash64(bytes_of(registers));
  if (thread.stretches_with_no_call % kStretchesBetweenLooks != 0) {
    spin.has_come_back = spin.has_come_back || state == spin.earlier_state;
    return false;
  }
  spin.earlier_state = state;
  return std::exchange(spin.has_come_back, false);
}

}  // namespace simclock::kernel
