#include "guest/kernel/cpu/free_computing.h"

#include <netinet/in.h>

#include <algorithm>
#include <utility>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/net/socket_list.h"
#include "guest/kernel/signals/signals.h"
#include "guest/machine/stepping/spin_watch.h"

namespace simclock::kernel {
namespace {

using machine::SpinWatch;
using machine::Stop;

constexpr uint32_t kSlicesBetweenLooks = 64;
constexpr int32_t kInstructionsBetweenLooks = 1 << 24;
// Work is counted in usual instructions.
constexpr machine::Work kPriceOfAnInstruction = 4;
// A process that makes this many calls without using up a slice runs uncounted again.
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
  if (kernel_.processes().init->may_interrupt() || kernel_.scheduler().runnable_count() > 1) {
    return false;
  }
  if (kernel_.processes().thread_count() == 1 && !expects_signals(kernel_.scheduler().current().process())) {
    return true;
  }
  return kernel_.timers().next_deadline() == kNever && list_sockets(kernel_.network(), IPPROTO_UDP).empty() &&
         list_sockets(kernel_.network(), IPPROTO_TCP).empty();
}

Stop FreeComputing::run_to_its_end(Thread& thread) {
  stop_next_clock_read(machine_.clock(), kernel_.now());
  for (;;) {
    sample_real_cpu();
    if (const Stop stop = machine_.run(*thread.process().memory, thread.context); stop.kind != Stop::Kind::kBusy) {
      return stop;
    }
  }
}

Stop FreeComputing::run_counted(Thread& thread) {
  if (thread.process().sliced_calls_left > 0) {
    return run_slice(thread);
  }
  if (const std::optional<Stop> stop = run_for(thread, kFreeInstructions)) {
    return *stop;
  }
  if (is_alone()) {
    return run_to_its_end(thread);
  }
  // Any spin that an uncounted run could have found must be found here too.
  const Stop stop = count(thread, kInstructionsInASlice, 2 * SpinWatch::kLongestLook);
  if (stop.kind == Stop::Kind::kCounted) {
    thread.process().sliced_calls_left = kCallsToEndSlicing;
    kernel_.warn(thread.process().name +
                 " ran 17 billion instructions with no system call, in no virtual time; after that its long "
                 "computations took time");
  }
  forget_real_cpu();
  return stop;
}

Stop FreeComputing::run_slice(Thread& thread) {
  uint32_t& slices = thread.bursts_with_no_call;
  const bool look_is_due = slices > 0 && slices % kSlicesBetweenLooks == 0;
  const Stop stop =
      count(thread, kInstructionsInASlice, look_is_due ? SpinWatch::steps_for_look(slices / kSlicesBetweenLooks) : 0);
  forget_real_cpu();
  if (stop.kind == Stop::Kind::kCounted) {
    ++slices;
    thread.process().sliced_calls_left = kCallsToEndSlicing;
  } else if (stop.kind != Stop::Kind::kSpin) {
    slices = 0;
    thread.process().sliced_calls_left -= stop.kind == Stop::Kind::kSyscall ? 1 : 0;
  }
  return stop;
}

std::optional<Stop> FreeComputing::run_for(Thread& thread, int64_t instructions) {
  for (uint32_t part = 0; part < instructions / kInstructionsBetweenLooks; ++part) {
    const Stop stop = count(thread, kInstructionsBetweenLooks, part > 0 ? SpinWatch::steps_for_look(part) : 0);
    if (stop.kind != Stop::Kind::kCounted) {
      sample_real_cpu();
      return stop;
    }
  }
  return std::nullopt;
}

Stop FreeComputing::count(Thread& thread, int32_t instructions, size_t look_steps) {
  stop_next_clock_read(machine_.clock(), kernel_.now());
  return machine_.run_counted(*thread.process().memory, thread.context, instructions * kPriceOfAnInstruction,
                              look_steps);
}

// Such a thread is probably waiting for another.
Burst FreeComputing::charge_if_sliced(const Stop& stop) {
  if (stop.kind != Stop::Kind::kCounted) {
    return {stop};
  }
  kernel_.scheduler().yield();
  return {stop, speed_.scale(kSliceCost)};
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
