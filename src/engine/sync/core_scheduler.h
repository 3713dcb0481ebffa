#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <functional>
#include <span>

#include "base/prefetch.h"
#include "base/time.h"
#include "engine/sync/core_waits.h"

namespace simclock::engine {

// A position among one host's workers. The relay comes after the last.
using LocalIndex = uint32_t;

// Puts one host's workers to sleep and wakes them, each pinned to a core that it holds until it next sleeps. When there
// are too few cores, the worker that is furthest behind gets the next one: the host's scheduler cannot know which that
// is, and leaves it queued behind another while cores idle.
//
// Workers hold *seats*, and the agent says which core each seat is. So it can take the run away from a stranger at any
// time, without a word to the workers.
//
// Holding a seat is only a matter of speed. A worker that has none may run all the same, wherever the host puts it.
class CoreScheduler {
 public:
  static constexpr int kNoCore = -1;
  static constexpr int kNoSeat = -1;
  // Whoever waits longer for a core has met a stranger there.
  static constexpr Duration kLeastLoss = 1ms;

  struct Shunning {
    std::atomic<WallTime> until{};
    std::atomic<Duration> lasted{};
  };

  // Both are in shared memory.
  struct alignas(kCacheLine) Cores {
    explicit Cores(std::span<const int> cpus, bool is_tight = false);

    bool is_tight;  // If so, workers take turns on the other seats rather than share a core with a stranger.
    std::atomic<int> seats;
    std::array<std::atomic<int>, CPU_SETSIZE> core_of_seat{};  // kNoCore while it is closed.
    std::array<Shunning, CPU_SETSIZE> shunning{};              // By seat.
    std::atomic<WallTime> any_shunned_until{};
    alignas(kCacheLine) std::atomic<int> queued{0};
    alignas(kCacheLine) std::array<std::atomic<uint64_t>, CPU_SETSIZE / 64> free{};  // By seat.
  };
  struct alignas(kCacheLine) Place {
    enum class State : uint32_t { kAwake, kAsleep, kQueued, kBeingWoken };

    std::atomic<State> state{State::kAwake};  // A futex.
    std::atomic<Instant> clock{kStart};       // When it fell asleep.
    std::atomic<int> pinned_to{kNoCore};
    std::atomic<int> seat{kNoSeat};  // Only the worker sets these two, and whoever is waking it.
    std::atomic<int> last_seat{kNoSeat};
    std::atomic<int> pid{0};
    std::atomic<WallTime> woken_at{};  // Only while it is on its way to a seat that was free.
    CoreWaits waits;                   // As of its last delay. Only the worker uses it.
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
  // Follows its seat to another core. A worker that runs without a seat waits for one, so that no two share for long.
  void queue_if_floating(LocalIndex worker, Instant clock) {
    if (!is_in_place(places_[worker])) [[unlikely]] {
      find_place(worker, clock);
    }
  }
  [[nodiscard]] bool is_seated(LocalIndex worker) const {
    return places_[worker].seat.load(std::memory_order_relaxed) != kNoSeat;
  }
  [[nodiscard]] bool is_floating(LocalIndex worker) const { return has_seats() && !is_seated(worker); }
  // Whether it has a core that no other worker is waiting for.
  [[nodiscard]] bool may_spin(LocalIndex worker) const { return is_seated(worker) && !has_queue(); }
  // For a worker that spins: gives its core to one that is queued, and tells whether it still has it. So the system
  // calls fall to a worker with nothing to do, and no core has to be woken. One that waits for a `partner` only
  // microseconds ahead keeps its core for as long as that one does. The relay stands for no partner.
  bool keep_or_hand_over(LocalIndex worker, LocalIndex partner) {
    if (has_queue() && is_seated(worker) && !(partner < places_.size() && is_seated(partner))) {
      hand_over(places_[worker]);
    }
    return is_seated(worker);
  }

  [[nodiscard]] bool may_give_seat(LocalIndex worker) const { return is_seated(worker); }
  // Wakes the heir in the worker's seat, unless it is not asleep. The worker should then sleep at once.
  bool give_seat(LocalIndex worker, LocalIndex heir);
  // The worker has stood still for that long. Returns what it lost to strangers, and notes that.
  Duration note_delay(LocalIndex worker, WallTime now, Duration delay);
  // The worker has had to wait that long for its core. For a while, other free seats are then taken before that one.
  void note_loss(LocalIndex worker, WallTime now, Duration loss);
  [[nodiscard]] bool has_met_strangers(WallTime now) const { return now < cores_.any_shunned_until.load(); }
  [[nodiscard]] bool has_free_seat() const { return count_free_seats() > 0; }

  // If the worker is asleep, it runs as soon as it can have a core.
  void wake(LocalIndex worker);
  // If it is asleep or queued, it runs now, with a core or without.
  void rouse(LocalIndex worker);

  // The rest are for one thread of the agent that has claimed the cores.
  [[nodiscard]] std::span<const Place> places() const { return places_; }
  [[nodiscard]] int seats() const { return cores_.seats; }
  [[nodiscard]] int core_of(int seat) const { return cores_.core_of_seat[seat].load(std::memory_order_relaxed); }
  // kNoCore closes the seat, which must not be the last open one. Seat number seats() is a new one.
  void put_seat_on(int seat, int core);

 private:
  using State = Place::State;

  [[nodiscard]] bool has_queue() const { return cores_.queued.load(std::memory_order_relaxed) > 0; }
  [[nodiscard]] bool has_seats() const { return seats() > 0; }
  [[nodiscard]] bool is_in_place(const Place& place) const {
    const int seat = place.seat.load(std::memory_order_relaxed);
    return seat == kNoSeat ? !has_seats() : core_of(seat) != kNoCore && core_of(seat) == place.pinned_to.load();
  }

  void find_place(LocalIndex worker, Instant clock);
  void hand_over(Place& from);
  void lie_down(LocalIndex worker, Instant clock);
  void await_waking(LocalIndex worker, const std::function<void()>& while_late);
  void deal_free_seats();
  [[nodiscard]] Place* furthest_behind_in_queue() const;
  bool begin_waking(Place& place, State from);
  void finish_waking(Place& place, int seat);
  void move_to(Place& place, int seat) const;
  void pin(int pid, int core) const;
  [[nodiscard]] int count_free_seats() const;
  int take_seat(int preferred);
  // Of those that are not shunned at that time.
  int take_seat(int preferred, WallTime now);
  void free_seat(int seat);

  Cores& cores_;
  std::span<Place> places_;
  Duration patience_;
};

}  // namespace simclock::engine
