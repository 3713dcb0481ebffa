// The prices of starting, waking and switching threads.

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "calibration/calibration.h"
#include "calibration/pinning.h"
#include "calibration/stopwatch.h"

namespace simclock::calibration {
namespace {

// Threads 0 and 1 pass it to and fro. Each of these waits for it, and passes it on.
class Baton {
 public:
  void pass_by_yielding(int self) {
    while (holder_ != self) {
      sched_yield();
    }
    holder_ = 1 - self;
  }

  void pass_by_waking(int self) {
    while (holder_ != self) {
      syscall(SYS_futex, &holder_, FUTEX_WAIT_PRIVATE, 1 - self, nullptr);
    }
    holder_ = 1 - self;
    syscall(SYS_futex, &holder_, FUTEX_WAKE_PRIVATE, 1);
  }

 private:
  std::atomic<int> holder_ = 0;
};

// On a busy core each yield can cost another process's whole slice of wall time, so there are few.
template <void (Baton::*kPass)(int)>
Picoseconds time_pass() {
  constexpr int kPasses = 8;
  constexpr size_t kTrials = 5;
  Baton baton;
  const auto take_turns = [&](int self, int count) {
    for (int taken = 0; taken < count; ++taken) {
      (baton.*kPass)(self);
    }
  };
  const std::jthread other(take_turns, 1, kTrials * kPasses);
  const Picoseconds timing = undisturbed([] { return time_once([] {}); });
  return (undisturbed<kTrials>([&] { return time_once([&] { take_turns(0, kPasses); }); }) - timing) / (2 * kPasses);
}

}  // namespace

void measure_threads(Profile& profile) {
  profile.thread = time_each(5, [] { std::jthread([] {}); });
  profile.context_switch = time_pass<&Baton::pass_by_yielding>() - profile.call;
  profile.wake_up = time_pass<&Baton::pass_by_waking>() - 2 * profile.call - profile.context_switch;
}

// A sleeping core uses no CPU time, so this alone is timed by the wall.
void measure_core_wake(Profile& profile, int other_core) {
  constexpr size_t kRoundTrips = 40;
  Baton baton;
  const std::jthread other([&] {
    const Pinning pinning(other_core);
    for (size_t trip = 0; trip < kRoundTrips; ++trip) {
      baton.pass_by_waking(1);
    }
  });
  const Picoseconds round_trip = undisturbed<kRoundTrips>([&] {
    const WallTime began = WallClock::now();
    baton.pass_by_waking(0);
    return WallClock::now() - began;
  });
  profile.core_wake = round_trip / 2 - profile.call - profile.wake_up - profile.context_switch;
}

}  // namespace simclock::calibration
