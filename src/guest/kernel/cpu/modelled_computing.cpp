#include "guest/kernel/cpu/modelled_computing.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/hash.h"
#include "base/inlining.h"
#include "guest/kernel/cpu/shared_locks.h"
#include "guest/kernel/cpu/speed.h"
#include "guest/kernel/stacks/stack_sampler.h"
#include "guest/machine/observers/polling.h"
#include "guest/machine/observers/spin_finder.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using machine::Stop;
using machine::Work;
using Wait = machine::Context::Wait;

constexpr int kFractionBits = 32;
constexpr uint64_t kPicosecondsInANanosecond = 1000;
// Looks for a spin come ever more seldom, and take in ever more instructions. A computation loses about 1% to them.
constexpr uint32_t kBurstsBeforeFirstLook = 64;
constexpr size_t kBurstsForEachStep = 2;
constexpr size_t kLongestLook = 1 << 14;

uint64_t ns_per_work(const Kernel& kernel, uint32_t speed_thousandths) {
  const __uint128_t cycle = static_cast<__uint128_t>(kernel.profile().cycle.count()) << kFractionBits;
  const uint64_t divisor = kPicosecondsInANanosecond * machine::kWorkPerCycle * speed_thousandths;
  return std::max<uint64_t>(cycle * Speed::kUsual / divisor, 2);
}

// Where work becomes time. A clock read does the same sum.
Duration time_since_last_read(machine::ClockPage& clock, Work work) {
  const __uint128_t time = static_cast<__uint128_t>(work) * clock.ns_per_work + clock.fraction;
  clock.fraction = static_cast<uint32_t>(time);
  return Duration{static_cast<int64_t>(time >> kFractionBits) - clock.computed};
}

// It then spins, or sleeps on a word that it has set to 2, as the mutexes of C, Go and Rust do.
bool has_found_a_lock_taken(const machine::Context& context, const Stop& stop) {
  const machine::Registers& registers = context.registers;
  return context.pauses > 0 || (stop.kind == Stop::Kind::kSyscall && registers.rax == SYS_futex &&
                                (registers.rsi & FUTEX_CMD_MASK) == FUTEX_WAIT && registers.rdx == 2);
}

// A thread that waits for a lock has its address at hand.
bool may_be_of_shared_memory(const machine::Registers& registers, const machine::AddressSpace& memory) {
  const auto& r = registers;
  return memory.has_shared_memory() &&
         std::ranges::any_of(std::array{r.rdi, r.rsi, r.rdx, r.rcx, r.rax, r.rbx, r.rbp, r.r8, r.r9, r.r10, r.r11,
                                        r.r12, r.r13, r.r14, r.r15},
                             [&](uint64_t word) { return memory.shared_word(word).has_value(); });
}

// Whether another core's thread has last stopped in the middle of its code, and not for a call.
bool is_beside_interrupted_thread(Thread& thread) {
  return std::ranges::any_of(thread.kernel().scheduler().cores(), [&](const Core& core) {
    return core.current != nullptr && &core.current->thread != &thread && core.current->thread.context.last_stop != 0;
  });
}

bool is_still_polling(machine::Context& context, const Stop& stop) {
  const uint64_t place = stop.kind == Stop::Kind::kCounted ? context.registers.rip : 0;
  if (std::exchange(context.last_stop, place) != place || place == 0) {
    context.polls.reset();
  } else if (!context.polls) {
    context.polls = machine::is_polling_loop(place);
  }
  return context.polls.value_or(false);
}

// A thread that spins with no `pause` is stopped twice running in a loop that polls, or with the same registers. This
// gives the kind of wait that has just ended. One that lasts for ever is no lock, and is not worth brief bursts.
Wait follow_bare_wait(machine::Context& context, const Stop& stop, const machine::AddressSpace& memory) {
  const ByteView general = bytes_of(context.registers).first(offsetof(machine::Registers, rflags));
  const uint32_t state = stop.kind == Stop::Kind::kCounted ? hash64(general) | 1 : 0;
  const bool has_moved_on = std::exchange(context.state_at_last_stop, state) != state || state == 0;
  if (!is_still_polling(context, stop) && has_moved_on) {
    return std::exchange(context.wait, Wait::kNone);
  }
  if (context.wait == Wait::kNone) {
    context.wait = may_be_of_shared_memory(context.registers, memory) ? Wait::kOnSharedMemory : Wait::kOnOwnMemory;
  }
  return Wait::kNone;
}

}  // namespace

Work work_of(scenario::Picoseconds time, const scenario::Profile& profile) {
  return time * machine::kWorkPerCycle / profile.cycle;
}

machine::MissPrices miss_prices(const scenario::Profile& profile) {
  return {work_of(profile.branch_miss, profile), work_of(profile.cache_miss, profile),
          work_of(profile.memory_miss, profile)};
}

ModelledComputing::ModelledComputing(Kernel& kernel)
    : kernel_(kernel),
      random_(guest::world().scenario().seed, "stretches " + kernel.spec().name),
      sampling_{miss_prices(kernel.profile()), machine::Slot::holding(reinterpret_cast<uint64_t>(&kernel)).vdso(),
                kernel.chores} {}

void ModelledComputing::set_speed(uint32_t thousandths) {
  ns_per_work_ = ns_per_work(kernel_, thousandths);
  work_per_ns_ = ~uint64_t{0} / ns_per_work_;
}

SIMCLOCK_INLINE_WHEN_LINKED Burst ModelledComputing::run(Thread& thread) {
  machine::Machine& machine = kernel_.machine();
  machine::ClockPage& clock = machine.clock();
  machine::AddressSpace& memory = *thread.process().memory;
  machine::Sampler& sampler = thread.sampler;
  uint32_t& in_a_row = thread.bursts_with_no_call;
  if (thread.step != Step::kClockRead) {
    sampler.begin_burst(sampling_, memory.layout.program_key, thread.context.registers.rip, in_a_row > 0,
                        kernel_.now());
    thread.budget = std::max<Work>(sampler.price_within(work_in(allowance_for(thread))), 1);
  }
  clock.ns_per_work = ns_per_work_ * sampler.factor() / machine::kNoCorrection;
  aim_at_next_timer(thread, clock);
  const bool looks = is_time_to_look(thread);
  if (looks || sampler.observer() != nullptr) [[unlikely]] {
    // An observer would see whether the horizon had stopped a read.
    stop_next_clock_read(clock, kernel_.now());
  }
  clock.computed = 0;
  const int64_t clock_before = clock.now;
  const Work budget_before = thread.budget;
  const Stop stop = looks ? run_looking_for_spin(thread)
                    : stacks != nullptr && sampler.observer() == nullptr
                        ? run_taking_stacks(thread)
                        : machine.run_metered(memory, thread.context, thread.budget, sampler.observer(), &sampler);
  // After a rest it is looked at again at once. A clock read ends a row, since the same loop may go on with other data.
  if (stop.kind != Stop::Kind::kSpin) {
    in_a_row = stop.kind == Stop::Kind::kCounted && clock.now == clock_before ? in_a_row + 1 : 0;
  }
  look_for_locks(thread, stop);
  sampler.note_work(budget_before - thread.budget, thread.context.pauses);
  return {stop, time_since_last_read(clock, budget_before - thread.budget)};
}

void ModelledComputing::look_for_locks(Thread& thread, const Stop& stop) {
  if (has_found_a_lock_taken(thread.context, stop)) {
    brief_.note_waiting();
    has_found_lock_ = true;
    thread.context.length_of_wait += thread.context.pauses;
  }
  // Whether a clock read stops depends on the grants, so the registers must not be looked at there.
  if (stop.kind == Stop::Kind::kClockRead) {
    return;
  }
  const machine::AddressSpace& memory = *thread.process().memory;
  if (uint32_t& length = thread.context.length_of_wait; has_found_lock_ || thread.context.wait != Wait::kNone) {
    // A lock that is held through a call is not held briefly, however soon this thread goes to sleep.
    length += is_beside_interrupted_thread(thread) ? 1 : BriefBursts::kLongestShortWait + 1;
  } else if (length > 0) {
    brief_.note_end_of_wait(std::exchange(length, 0));
  }
  if (std::exchange(has_found_lock_, false) && brief_across_processes_ < BriefBursts::kLongSpell / 2 &&
      may_be_of_shared_memory(thread.context.registers, memory)) {
    brief_across_processes_ = BriefBursts::kLongSpell;
  }
  if (kernel_.machine().clock().cores > 1) {
    const Wait ended = follow_bare_wait(thread.context, stop, memory);
    if (ended != Wait::kNone) {
      brief_.note_waiting();
    }
    brief_across_processes_ = ended == Wait::kOnSharedMemory ? BriefBursts::kLongSpell : brief_across_processes_;
  }
}

Work ModelledComputing::work_in(Duration span) const {
  return static_cast<Work>(span.count() * __int128_t{work_per_ns_} >> kFractionBits);
}

// Clock reads take time that the budget knows nothing of. Left at that, it would outlast the timer, whose signal would
// then always come at a read. So it is cut at each read, and every read at which that could matter is made to stop.
void ModelledComputing::aim_at_next_timer(Thread& thread, machine::ClockPage& clock) const {
  const Instant now = kernel_.now();
  const Instant timer = kernel_.timers().next_deadline();
  // To the fraction. Whole nanoseconds after a read would fall on the same few instructions every time.
  const auto price_of = [&](Duration span) {
    return ((span.count() << kFractionBits) - clock.fraction) / std::max<int64_t>(clock.ns_per_work, 1) + 1;
  };
  if (thread.step == Step::kClockRead && timer < now + kLongestBurst) {
    thread.budget = std::min(thread.budget, std::max<Work>(price_of(timer - now), 1));
  }
  // With room for rounding.
  const auto left = static_cast<int64_t>((thread.budget + 1) * __int128_t{clock.ns_per_work + 1} >> kFractionBits);
  stop_clock_reads_from(clock, now, timer - Duration{2 * left + 2});
}

Duration ModelledComputing::allowance_for(Thread& thread) {
  Instant end = std::min(kernel_.now() + kLongestBurst, kernel_.timers().next_deadline());
  bool is_one_process = true;
  for (const Core& core : kernel_.scheduler().cores()) {
    if (core.current != nullptr && &core.current->thread != &thread) {
      // It has probably come for a lock, and should find it as it is at that instant.
      end = core.just_woken ? std::min(end, core.next_step) : end;
      is_one_process &= core.current->thread.process().memory == thread.process().memory;
    }
  }
  // Changing process takes much real time, which only a lock between processes is worth.
  const bool is_brief = brief_.is_next_brief();
  const Duration usual = (is_one_process ? is_brief : brief_across_processes_ > 0) ? kBriefBurst : kSharedBurst;
  brief_across_processes_ = std::max(brief_across_processes_ - 1, 0);
  // At random, so that bursts do not all end at the same point of a loop.
  return std::min(end - kernel_.now(),
                  may_contend_for_a_lock(thread) ? Duration{random_.below(2 * usual.count())} : kLongestBurst);
}

// With others running, a spin would be woken too often for a rest to save anything.
bool ModelledComputing::is_time_to_look(const Thread& thread) const {
  return thread.bursts_with_no_call >= kBurstsBeforeFirstLook && std::has_single_bit(thread.bursts_with_no_call) &&
         kernel_.scheduler().runnable_count() == 1;
}

Stop ModelledComputing::run_looking_for_spin(Thread& thread) {
  machine::SpinFinder finder(thread.context,
                             std::min(size_t{thread.bursts_with_no_call} / kBurstsForEachStep, kLongestLook));
  const Stop stop =
      kernel_.machine().run_metered(*thread.process().memory, thread.context, thread.budget, &finder, &thread.sampler);
  return stop.kind == Stop::Kind::kCounted && finder.spin() ? Stop::spinning(*finder.spin()) : stop;
}

// Runs the burst in parts. It must end where it would have, and its clock reads must give what they would have.
Stop ModelledComputing::run_taking_stacks(Thread& thread) {
  machine::ClockPage& clock = kernel_.machine().clock();
  const uint32_t first_fraction = clock.fraction;
  int64_t in_earlier_parts = 0;
  for (auto pauses = decltype(thread.context.pauses){0};;) {
    const int64_t wanted = std::min<Duration>(stacks->until_next(thread) + 1ns, 1s).count();
    const Work part =
        std::min<Work>(thread.budget, (wanted << kFractionBits) / std::max<int64_t>(clock.ns_per_work, 1) + 1);
    Work left = part;
    const Stop stop =
        kernel_.machine().run_metered(*thread.process().memory, thread.context, left, nullptr, &thread.sampler);
    thread.budget -= part - left;
    pauses = thread.context.pauses += pauses;
    if (stop.kind != Stop::Kind::kCounted || thread.budget + stop.code <= 0) {
      clock.fraction = first_fraction;
      clock.computed += in_earlier_parts;
      return stop;
    }
    const Duration computed = time_since_last_read(clock, part - left) + Duration{clock.computed};
    clock.computed -= computed.count();
    in_earlier_parts += computed.count();
    stacks->note_part_of_burst(thread, computed);
  }
}

}  // namespace simclock::kernel
