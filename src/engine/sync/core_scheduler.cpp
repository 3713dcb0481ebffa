#include "engine/sync/core_scheduler.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <utility>

namespace simclock::engine {
namespace {

constexpr int kCoresInAWord = 64;

constexpr uint64_t bit_of(int core) { return uint64_t{1} << core % kCoresInAWord; }

int nth_core(const cpu_set_t& cores, LocalIndex number) {
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && number-- == 0) {
      return core;
    }
  }
  return CoreScheduler::kNoCore;
}

}  // namespace

CoreScheduler::Cores::Cores(std::span<const int> cpus, Sharing sharing) : sharing(sharing) {
  for (const int cpu : cpus) {
    CPU_SET(cpu, &all);
    free[cpu / kCoresInAWord] |= sharing == Sharing::kByTheHost ? 0 : bit_of(cpu);
  }
}

void CoreScheduler::join(LocalIndex worker) {
  Place& place = places_[worker];
  place.pid = gettid();
  const auto cores = static_cast<size_t>(CPU_COUNT(&cores_.all));
  if (cores == 0) {
    return;
  }
  sched_setaffinity(0, sizeof cores_.all, &cores_.all);
  if (cores_.sharing != Sharing::kOneEach) {
    // A worker that wakes should not push another off a warm core.
    const sched_param no_priority{};
    sched_setscheduler(0, SCHED_BATCH, &no_priority);
  }
  if (worker < cores) {
    move_to(place, take_core(nth_core(cores_.all, worker)));
  }
}

void CoreScheduler::leave(LocalIndex worker) {
  free_core(std::exchange(places_[worker].core, kNoCore));
  deal_free_cores();
}

void CoreScheduler::lie_down(LocalIndex worker, Instant clock) {
  Place& place = places_[worker];
  free_core(std::exchange(place.core, kNoCore));
  place.clock.store(clock, std::memory_order_relaxed);
  place.state.store(State::kAsleep);
}

void CoreScheduler::await_waking(LocalIndex worker, const std::function<void()>& while_late) {
  deal_free_cores();
  const timespec patience{patience_ / 1s, (patience_ % 1s).count()};
  auto& state = places_[worker].state;
  for (State seen = state.load(); seen != State::kAwake; seen = state.load()) {
    if (syscall(SYS_futex, &state, FUTEX_WAIT, seen, &patience) != 0 && errno == ETIMEDOUT) {
      while_late();
      rouse(worker);
    }
  }
}

void CoreScheduler::wake(LocalIndex worker) {
  if (cores_.sharing != Sharing::kInTurn) {
    return rouse(worker);
  }
  auto& state = places_[worker].state;
  if (State asleep = State::kAsleep; state.load() == asleep && state.compare_exchange_strong(asleep, State::kQueued)) {
    ++cores_.queued;
    deal_free_cores();
  }
}

void CoreScheduler::rouse(LocalIndex worker) {
  if (Place& place = places_[worker]; begin_waking(place, State::kAsleep) || begin_waking(place, State::kQueued)) {
    finish_waking(place, take_core(place.pinned_to));
  }
}

// Whoever frees a core or queues a worker calls this afterwards, so one of the two sees the other.
void CoreScheduler::deal_free_cores() {
  while (cores_.queued.load() != 0) {
    Place* place = furthest_behind_in_queue();
    const int core = place != nullptr ? take_core(place->pinned_to) : kNoCore;
    if (core == kNoCore) {
      return;
    }
    if (begin_waking(*place, State::kQueued)) {
      finish_waking(*place, core);
    } else {
      free_core(core);
    }
  }
}

CoreScheduler::Place* CoreScheduler::furthest_behind_in_queue() const {
  Place* found = nullptr;
  for (Place& place : places_) {
    if (place.state.load() == State::kQueued && (found == nullptr || place.clock.load() < found->clock.load())) {
      found = &place;
    }
  }
  return found;
}

bool CoreScheduler::begin_waking(Place& place, State from) {
  const bool was_queued = from == State::kQueued;
  if (place.state.load() != from || !place.state.compare_exchange_strong(from, State::kBeingWoken)) {
    return false;
  }
  if (was_queued) {
    --cores_.queued;
  }
  return true;
}

void CoreScheduler::finish_waking(Place& place, int core) {
  move_to(place, core);
  place.state.store(State::kAwake);
  syscall(SYS_futex, &place.state, FUTEX_WAKE, 1);
}

void CoreScheduler::move_to(Place& place, int core) const {
  place.core = core;
  if (place.pinned_to.exchange(core) == core) {
    return;
  }
  cpu_set_t allowed = cores_.all;
  if (core != kNoCore) {
    CPU_ZERO(&allowed);
    CPU_SET(core, &allowed);
  }
  sched_setaffinity(place.pid, sizeof allowed, &allowed);
}

// The core that a worker last had may still hold its cache.
int CoreScheduler::take_core(int preferred) {
  const auto take = [this](int core) {
    return (cores_.free[core / kCoresInAWord].fetch_and(~bit_of(core)) & bit_of(core)) != 0;
  };
  if (preferred != kNoCore && take(preferred)) {
    return preferred;
  }
  for (size_t word = 0; word < cores_.free.size(); ++word) {
    while (const uint64_t free = cores_.free[word].load()) {
      if (const int core = static_cast<int>(word) * kCoresInAWord + std::countr_zero(free); take(core)) {
        return core;
      }
    }
  }
  return kNoCore;
}

void CoreScheduler::free_core(int core) {
  if (core != kNoCore) {
    cores_.free[core / kCoresInAWord] |= bit_of(core);
  }
}

}  // namespace simclock::engine
