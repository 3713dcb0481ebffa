#include "guest/kernel/time/cpu_limits.h"

#include <algorithm>
#include <map>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

// Linux too looks at these limits only on its tick.
constexpr Duration kTick = 4ms;

Duration time_of(rlim_t limit, Duration unit) {
  return limit < static_cast<rlim_t>(kForever / unit) ? static_cast<int64_t>(limit) * unit : kForever;
}

class CpuLimitWatch final : public Timer {
 public:
  explicit CpuLimitWatch(Process& process) : Timer(process.kernel().timers(), TimeBase::kTrue), process_(process) {}

 private:
  // Of a real-time thread, since it last waited.
  struct Run {
    uint64_t waits = 0;
    Duration began{};
  };

  void on_expiry() override {
    if (process_.exit_status) {
      return;
    }
    Kernel& kernel = process_.kernel();
    const Duration left = enforce(RLIMIT_CPU, 1s, process_.cpu_time.total());
    if (process_.limits[RLIMIT_RTTIME].rlim_cur != RLIM_INFINITY) {
      enforce(RLIMIT_RTTIME, 1us, longest_real_time_run());
      set(kernel.now() + kTick);
    } else if (process_.limits[RLIMIT_CPU].rlim_cur != RLIM_INFINITY) {
      set(kernel.now() + std::clamp<Duration>(left / std::ssize(kernel.scheduler().cores()), kTick, 24h));
    }
  }

  // Gives what is left until the next signal.
  Duration enforce(int resource, Duration unit, Duration used) {
    rlimit& limit = process_.limits[resource];
    if (used > time_of(limit.rlim_max, unit)) {
      send_signal(process_, make_signal_info(SIGKILL, SI_KERNEL));
    } else if (used > time_of(limit.rlim_cur, unit)) {
      send_signal(process_, make_signal_info(SIGXCPU, SI_KERNEL));
      limit.rlim_cur += 1s / unit;  // That is how Linux sends another each second.
    }
    return time_of(std::min(limit.rlim_cur, limit.rlim_max), unit) - used;
  }

  Duration longest_real_time_run() {
    Duration longest{};
    const std::map<int, Run> earlier = std::exchange(runs_, {});
    for (const Thread* thread : process_.threads()) {
      if (thread->scheduling().priority > 0) {
        const Run fresh{thread->switches().voluntary, thread->cpu_time.total()};
        const auto known = earlier.find(thread->tid());
        const Run run = known != earlier.end() && known->second.waits == fresh.waits ? known->second : fresh;
        runs_[thread->tid()] = run;
        longest = std::max(longest, fresh.began - run.began);
      }
    }
    return longest;
  }

  Process& process_;
  std::map<int, Run> runs_;
};

}  // namespace

void watch_cpu_limits(Process& process) {
  if (std::min(process.limits[RLIMIT_CPU].rlim_cur, process.limits[RLIMIT_RTTIME].rlim_cur) == RLIM_INFINITY) {
    process.cpu_limit_watch.reset();
    return;
  }
  if (!process.cpu_limit_watch) {
    process.cpu_limit_watch = std::make_unique<CpuLimitWatch>(process);
  }
  process.cpu_limit_watch->set(std::min(process.cpu_limit_watch->deadline(), process.kernel().now() + kTick));
}

}  // namespace simclock::kernel
