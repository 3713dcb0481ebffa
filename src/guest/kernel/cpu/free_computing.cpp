#include "guest/kernel/cpu/free_computing.h"

#include <netinet/in.h>

#include <algorithm>
#include <utility>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/net/socket_list.h"
#include "guest/kernel/signals/signals.h"
#include "guest/machine/observers/spin_finder.h"

namespace simclock::kernel {
namespace {

using machine::SpinFinder;
using machine::Stop;

constexpr uint32_t kSlicesBetweenLooks = 64;
// A look for a spin takes as long as some tens of thousands of instructions.
constexpr machine::Work kWorkBeforeFirstLook = machine::kWorkOfAnInstruction << 20;
constexpr int32_t kInstructionsBetweenLooks = 1 << 22;
// These change no result. They show the translator which calls to inline.
constexpr machine::Work kWorkBetweenStops = machine::kWorkOfAnInstruction << 18;
// A process that makes this many calls without using up a slice is no longer sliced.
constexpr uint32_t kCallsToEndSlicing = 100'000;

// From a timer or a socket.
bool expects_signals(const Process& process) {
  for (int signal = 1; signal <= kSignalCount; ++signal) {
    if ((signal == SIGIO || signal == SIGURG || signal >= kFirstRealtimeSignal) &&
        disposition_of(process, signal) == Disposition::kHandle) {
      return true;
    }
  }
  return process.timers != nullptr;
}

}  // namespace

// If so, letting time pass could not end a loop, and the burst can only be a computation or hang on Linux too.
bool FreeComputing::is_alone() const {
  has_looked_ahead_ = true;
  if (kernel_.processes().init->may_interrupt() || kernel_.scheduler().runnable_count() > 1) {
    return false;
  }
  if (kernel_.processes().thread_count() == 1 && !expects_signals(kernel_.scheduler().current().process())) {
    return true;
  }
  return kernel_.timers().next_deadline() == kNever && list_sockets(kernel_.network(), IPPROTO_UDP).empty() &&
         list_sockets(kernel_.network(), IPPROTO_TCP).empty();
}

Stop FreeComputing::run_until_a_look(Thread& thread) {
  // Which clock reads stop depends on the grants, so this count goes on across them.
  if (thread.step != Step::kClockRead) {
    thread.budget = kWorkBeforeFirstLook;
  }
  return machine_.run_metered(*thread.process().memory, thread.context, thread.budget);
}

Burst FreeComputing::run(Thread& thread) {
  const bool is_usual = thread.process().sliced_calls_left == 0 && thread.context.steps_to_find_spin == 0;
  if (is_usual) [[likely]] {
    if (const Stop stop = run_until_a_look(thread); stop.kind != Stop::Kind::kCounted) [[likely]] {
      sample_real_cpu();
      return {stop};
    }
  }
  // From here on, the burst ends at its next clock read under any grants.
  stop_next_clock_read(machine_.clock(), kernel_.now());
  thread.budget = kWorkBeforeFirstLook;
  const Stop stop = thread.process().sliced_calls_left > 0 ? run_slice(thread) : run_long(thread);
  if (stop.kind != Stop::Kind::kCounted) {
    return {stop};
  }
  thread.process().sliced_calls_left = kCallsToEndSlicing;
  // Such a thread is probably waiting for another.
  kernel_.scheduler().yield();
  return {stop, speed_.scale(kSliceCost)};
}

Stop FreeComputing::run_long(Thread& thread) {
  constexpr uint32_t kFreeParts = kFreeInstructions / kInstructionsBetweenLooks;
  for (uint32_t part = 1; part <= kFreeParts || is_alone(); ++part) {
    const Stop stop = count(thread, kInstructionsBetweenLooks, SpinFinder::steps_for_look(part));
    if (stop.kind != Stop::Kind::kCounted) {
      stop.kind == Stop::Kind::kSpin ? forget_real_cpu() : sample_real_cpu();
      return stop;
    }
  }
  forget_real_cpu();
  kernel_.warn(thread.process().name +
               " ran 17 billion instructions with no system call, in no virtual time; after that its long "
               "computations took time");
  return {Stop::Kind::kCounted};
}

Stop FreeComputing::run_slice(Thread& thread) {
  uint32_t& slices = thread.bursts_with_no_call;
  const bool look_is_due = slices > 0 && slices % kSlicesBetweenLooks == 0;
  const Stop stop =
      count(thread, kInstructionsInASlice, look_is_due ? SpinFinder::steps_for_look(slices / kSlicesBetweenLooks) : 0);
  forget_real_cpu();
  if (stop.kind == Stop::Kind::kCounted) {
    ++slices;
  } else if (stop.kind != Stop::Kind::kSpin) {
    slices = 0;
    thread.process().sliced_calls_left -= stop.kind == Stop::Kind::kSyscall ? 1 : 0;
  }
  return stop;
}

Stop FreeComputing::count(Thread& thread, int32_t instructions, uint32_t look_steps) {
  machine::AddressSpace& memory = *thread.process().memory;
  if (const std::optional<Stop> stop = machine_.look_for_spin(memory, thread.context, look_steps)) {
    return *stop;
  }
  for (machine::Work budget = instructions * machine::kWorkOfAnInstruction;;) {
    const machine::Work part = std::min(budget, kWorkBetweenStops);
    machine::Work left = part;
    const Stop stop = machine_.run_metered(memory, thread.context, left);
    budget -= part - left;
    if (stop.kind != Stop::Kind::kCounted || budget + stop.code <= 0) {
      return stop;
    }
  }
}

void FreeComputing::sample_real_cpu() {
  const Duration used{machine_.real_cpu_ns()};
  if (used > sampled_) {
    note_hidden_work(used - std::exchange(sampled_, used));
  }
}

// It depends on the host, so it may not touch speed_'s remainder.
void FreeComputing::note_hidden_work(Duration work) {
  hidden_load_.add(std::max(kernel_.now(), at_ns(machine_.clock().now)), Speed(speed_).scale(work));
}

}  // namespace simclock::kernel
