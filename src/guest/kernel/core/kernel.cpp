#include "guest/kernel/core/kernel.h"

#include <algorithm>

#include "guest/guest.h"
#include "guest/kernel/core/futex_table.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/memory/buffer_memory.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/sysv/system_v.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// A program that makes up a new text for each call may not fill the arena.
constexpr size_t kMaxWarnings = 100;

}  // namespace

Kernel::Kernel(GuestId id, machine::Machine& machine) : id_(id), profile_(spec().cpu.profile), machine_(machine) {
  const scenario::Scenario& scenario = guest::world().scenario();
  hostname = spec().host_name();
  clocks_ = {.monotonic_offset = guest::kUptimeAtStart,
             .realtime_offset = std::chrono::seconds{scenario.epoch_seconds} + spec().clock.offset,
             .drift_ppb = spec().clock.drift_ppb};
  random_ = Random(scenario.seed, "guest " + spec().name);
  buffers_ = std::make_unique<BufferMemory>(*this);
  futexes_ = std::make_unique<FutexTable>();
  system_v_ = std::make_unique<SystemV>();
  processes_ = std::make_unique<ProcessTable>(*this);
  files_ = std::make_unique<FileSystem>(*this);
  network_ = std::make_unique<NetworkStack>(*this);
}

Kernel::~Kernel() = default;

const scenario::Guest& Kernel::spec() const { return guest::world().scenario().guests[id_]; }

const scenario::Profile& Kernel::profile() const { return guest::world().scenario().profiles[profile_]; }

void Kernel::charge_for_copy(uint64_t bytes) {
  const scenario::Profile& prices = profile();
  const uint64_t warm = std::min(bytes, scenario::Profile::kWarmCopyBytes);
  charge(std::chrono::duration_cast<Duration>(prices.byte_copied * warm + prices.cold_byte_copied * (bytes - warm)));
}

void Kernel::set_clock_error(const scenario::ClockError& error) {
  const Clocks before = clocks_;
  clocks_.realtime_offset = std::chrono::seconds{guest::world().scenario().epoch_seconds} + error.offset;
  clocks_.drift_ppb = error.drift_ppb;
  clocks_.gained += before.elapsed(now_) - clocks_.elapsed(now_);
  const Duration step = clocks_.realtime_offset - before.realtime_offset;
  if (step == 0ns && clocks_.drift_ppb == before.drift_ppb) {
    return;
  }
  const auto moved = [&](Instant deadline, TimeBase base) {
    if (base == TimeBase::kTrue || base >= TimeBase::kDisk || deadline <= now_ || deadline >= kNever) {
      return deadline;
    }
    return std::max(now_, clocks_.when_elapsed(before.elapsed(deadline) - (base == TimeBase::kRealtime ? step : 0ns)));
  };
  retime(moved);
  if (step != 0ns) {
    realtime_steps.notify();
  }
}

void Kernel::retime(const DeadlineMover& moved) {
  timers_.retime(moved);
  for (Process* process : processes_->all()) {
    for (Thread* thread : process->threads()) {
      thread->call.retime(moved);
    }
  }
}

Instant Kernel::when_clock_reads(int clock, Duration reading) const {
  const Duration offset = is_realtime_clock(clock) ? clocks_.realtime_offset : clocks_.monotonic_offset;
  return after(reading - offset - clocks_.elapsed(now_));
}

Duration Kernel::until(Instant deadline) const {
  return deadline <= now_ ? 0ns : clocks_.elapsed(deadline) - clocks_.elapsed(now_);
}

void Kernel::warn(std::string_view text) {
  if (warnings_.size() < kMaxWarnings && std::ranges::find(warnings_, text) == warnings_.end()) {
    warnings_.emplace_back(text);
  }
}

}  // namespace simclock::kernel
