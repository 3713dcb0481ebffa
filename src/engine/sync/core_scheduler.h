#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <functional>
#include <span>

#include "base/prefetch.h"
#include "base/time.h"

namespace simclock::engine {

// A position among one host's workers. The relay comes after the last.
using LocalIndex = uint32_t;

// Puts one host's workers to sleep and wakes them, each pinned to a core that it holds until it next sleeps. When there
// are too few cores, the worker that is furthest behind gets the next one: the host's scheduler cannot know which that
// is, and leaves it queued behind another while cores idle.
//
// Holding a core is only a matter of speed. A worker that has none may run all the same, wherever the host puts it.
class CoreScheduler {
 public:
  static constexpr int kNoCore = -1;

  enum class Sharing : uint8_t {
    kOneEach,
    kInTurn,
    kByTheHost,  // Workers are only kept to the cores. If there are none, they run anywhere.
  };

  // Both are in shared memory.
  struct alignas(kCacheLine) Cores {
    Cores(std::span<const int> cpus, Sharing sharing);

    cpu_set_t all{};
    Sharing sharing;
    alignas(kCacheLine) std::atomic<int> queued{0};
    std::array<std::atomic<uint64_t>, CPU_SETSIZE / 64> free{};
  };
  struct alignas(kCacheLine) Place {
    enum class State : uint32_t { kAwake, kAsleep, kQueued, kBeingWoken };

    std::atomic<State> state{State::kAwake};  // A futex.
    std::atomic<Instant> clock{kStart};       // When it fell asleep.
    std::atomic<int> pinned_to{kNoCore};
    int core = kNoCore;  // Only the worker uses it, and whoever is waking it.
    int pid = 0;
  };

  // A sleeper has chores, and a queued worker must not wait for ever behind guests that compute.
  CoreScheduler(Cores& cores, std::span<Place> places, Duration patience = 100ms)
      : cores_(cores), places_(places), patience_(patience) {}

  // A worker calls these for itself.
  void join(LocalIndex worker);
  void leave(LocalIndex worker);
  // Returns when woken, or out of patience. `is_wanted` is asked once a wake() could no longer be missed.
  // `while_late` is called each time that patience runs out: whoever has begun to wake it may have been stopped.
  template <class IsWanted>
  void sleep(
      LocalIndex worker, Instant clock, IsWanted is_wanted, const std::function<void()>& while_late = [] {}) {
    lie_down(worker, clock);
    if (is_wanted()) {
      wake(worker);
    }
    await_waking(worker, while_late);
  }
  // A worker that runs without a core waits for one, so that no two share for long.
  void queue_if_floating(LocalIndex worker, Instant clock) {
    if (cores_.sharing == Sharing::kInTurn && places_[worker].core == kNoCore) [[unlikely]] {
      sleep(worker, clock, [] { return true; });
    }
  }
  // Whether it has a core that no other worker is waiting for.
  [[nodiscard]] bool may_spin(LocalIndex worker) const {
    return places_[worker].core != kNoCore && cores_.queued.load(std::memory_order_relaxed) == 0;
  }

  // If the worker is asleep, it runs as soon as it can have a core.
  void wake(LocalIndex worker);
  // If it is asleep or queued, it runs now, with a core or without.
  void rouse(LocalIndex worker);

 private:
  using State = Place::State;

  void lie_down(LocalIndex worker, Instant clock);
  void await_waking(LocalIndex worker, const std::function<void()>& while_late);
  void deal_free_cores();
  [[nodiscard]] Place* furthest_behind_in_queue() const;
  bool begin_waking(Place& place, State from);
  void finish_waking(Place& place, int core);
  void move_to(Place& place, int core) const;
  int take_core(int preferred);
  void free_core(int core);

  Cores& cores_;
  std::span<Place> places_;
  Duration patience_;
};

}  // namespace simclock::engine
