#pragma once

#include <sched.h>

#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "base/time.h"
#include "guest/kernel/core/cpu_time.h"

namespace simclock::kernel {

class Thread;

// What a thread has asked of the scheduler. Its children inherit it.
struct SchedulingSettings {
  uint64_t affinity = ~uint64_t{0};  // A bit for each core.
  int8_t nice = 0;
  uint8_t policy = SCHED_OTHER;
  uint8_t priority = 0;  // Above 0 for a real-time policy.
  bool reset_on_fork = false;

  [[nodiscard]] SchedulingSettings for_child() const;
};

int32_t weight_of(const SchedulingSettings& settings);

// CPU time divided by the thread's weight, with 16 bits of fraction. Whoever has had the least is next.
using VirtualRuntime = __int128_t;

// Why a thread has no use for a core. All but the first count as load, as on Linux.
enum class Sleep : uint8_t {
  kInterruptible,
  kSpinning,  // On Linux it would be running: see cpu/resting_threads.h.
  kForChild,  // After vfork.
  kForDisk,
};

// A thread, as the scheduler knows it.
class RunQueueEntry
    : public boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>,
                                             boost::intrusive::link_mode<boost::intrusive::normal_link>> {
 public:
  enum class State : uint8_t { kNew, kAsleep, kWoken, kQueued, kRunning };

  explicit RunQueueEntry(Thread& owner) : thread(owner) {}

  [[nodiscard]] bool runnable() const { return state > State::kAsleep; }
  [[nodiscard]] bool may_use(size_t core_index) const { return (settings_.affinity >> core_index & 1) != 0; }
  [[nodiscard]] const SchedulingSettings& settings() const { return settings_; }
  void set_settings(const SchedulingSettings& settings);
  // What that much CPU time adds to its runtime. It is exact, so how a span is cut up makes no difference.
  [[nodiscard]] VirtualRuntime weigh(Duration span) const { return VirtualRuntime{span.count()} * stride_; }
  static constexpr VirtualRuntime weigh_at_nice_0(Duration span) { return VirtualRuntime{span.count()} * kUsualStride; }

  bool operator<(const RunQueueEntry& other) const { return runtime < other.runtime; }

  Thread& thread;
  VirtualRuntime runtime = 0;
  // For what it has done already. It takes its next step once it has had a core for that long.
  CpuTime owed;
  CpuTime owed_after_pause;
  State state = State::kNew;
  uint8_t batches_awaited = 0;
  uint8_t core = 0;  // The one that it has, or last had.
  Sleep sleep = Sleep::kInterruptible;
  Instant waits_since;  // For a core, while it is queued.
  Duration waited{};
  Switches switches;

 private:
  static constexpr int32_t kUsualStride = 1 << 16;

  int32_t stride_ = kUsualStride;
  SchedulingSettings settings_;
};

// The threads that wait for a core, by runtime, and then in order of arrival.
using RunQueue = boost::intrusive::multiset<RunQueueEntry>;

}  // namespace simclock::kernel
