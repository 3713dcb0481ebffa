#include "engine/sync/core_scheduler.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <utility>

#include "base/coarse_clock.h"

namespace simclock::engine {
namespace {

constexpr int kSeatsInAWord = 64;
// Where strangers are everywhere, the run is owed its share of so many cores.
constexpr int kSeatsEnoughForTurns = 8;
// For `pinned_to`: the agent and a waker may have pinned the worker at once, so it must do that again.
constexpr int kUnknownCore = -2;

constexpr uint64_t bit_of(int seat) { return uint64_t{1} << seat % kSeatsInAWord; }

}  // namespace

CoreScheduler::Cores::Cores(std::span<const int> cpus, bool is_tight)
    : is_tight(is_tight), seats(static_cast<int>(cpus.size())) {
  for (int seat = 0; seat < seats; ++seat) {
    core_of_seat[seat] = cpus[seat];
    free[seat / kSeatsInAWord] |= bit_of(seat);
  }
}

void CoreScheduler::join(LocalIndex worker) {
  Place& place = places_[worker];
  place.pid = gettid();
  if (seats() == 0) {
    return;
  }
  pin(place.pid, kNoCore);
  // Whoever is woken to take over a core, worker or host process, should let the last holder fall asleep first.
  const sched_param no_priority{};
  sched_setscheduler(0, SCHED_BATCH, &no_priority);
  if (const auto seat = static_cast<int>(worker); seat < seats()) {
    move_to(place, take_seat(seat));
  }
}

void CoreScheduler::leave(LocalIndex worker) {
  free_seat(places_[worker].seat.exchange(kNoSeat));
  deal_free_seats();
}

void CoreScheduler::find_place(LocalIndex worker, Instant clock) {
  if (Place& place = places_[worker]; place.seat != kNoSeat && core_of(place.seat) != kNoCore) {
    move_to(place, place.seat);
  } else {
    sleep(worker, clock, [] { return true; });
  }
}

void CoreScheduler::hand_over(Place& from) {
  if (Place* heir = furthest_behind_in_queue(); heir != nullptr && core_of(from.seat) == kNoCore) {
    free_seat(from.seat.exchange(kNoSeat));
  } else if (heir != nullptr && begin_waking(*heir, State::kQueued)) {
    finish_waking(*heir, from.seat.exchange(kNoSeat));
  }
}

bool CoreScheduler::give_seat(LocalIndex worker, LocalIndex heir) {
  if (core_of(places_[worker].seat) == kNoCore) {
    wake(heir);
    return false;
  }
  if (!begin_waking(places_[heir], State::kAsleep)) {
    return false;
  }
  finish_waking(places_[heir], places_[worker].seat.exchange(kNoSeat));
  return true;
}

// A hypervisor stops one core as often as another, so there is nothing to gain by leaving the one that it has stopped.
Duration CoreScheduler::note_delay(LocalIndex worker, WallTime now, Duration delay) {
  if (delay <= kLeastLoss) {
    return 0ns;
  }
  Place& place = places_[worker];
  const CoreWaits before = std::exchange(place.waits, CoreWaits::read_from(CoreWaits::file_of(place.pid)));
  const Duration loss = place.waits.strangers_part_of(delay, before);
  note_loss(worker, now, loss);
  return loss;
}

// One loss may be a passing thread's doing. A stranger that has come to stay causes the next too.
void CoreScheduler::note_loss(LocalIndex worker, WallTime now, Duration loss) {
  constexpr Duration kShortestShunning = 16ms, kLongestShunning = 2s;
  constexpr int kGrowth = 4;
  if (loss <= kLeastLoss || !may_give_seat(worker)) {
    return;
  }
  Shunning& shunning = cores_.shunning[places_[worker].seat];
  const Duration last = shunning.lasted;
  const bool is_again = now < shunning.until.load() + kGrowth * last;
  shunning.lasted = is_again ? std::clamp(kGrowth * last, kShortestShunning, kLongestShunning) : kShortestShunning;
  shunning.until = now + shunning.lasted.load();
  cores_.any_shunned_until = std::max(cores_.any_shunned_until.load(), shunning.until.load());
}

int CoreScheduler::count_free_seats() const {
  int count = 0;
  for (int seat = 0; seat < seats(); ++seat) {
    count += (cores_.free[seat / kSeatsInAWord].load() & bit_of(seat)) != 0 && core_of(seat) != kNoCore ? 1 : 0;
  }
  return count;
}

void CoreScheduler::lie_down(LocalIndex worker, Instant clock) {
  Place& place = places_[worker];
  free_seat(place.seat.exchange(kNoSeat));
  place.clock.store(clock, std::memory_order_relaxed);
  place.state.store(State::kAsleep);
}

void CoreScheduler::await_waking(LocalIndex worker, const std::function<void()>& while_late) {
  deal_free_seats();
  const timespec patience{patience_ / 1s, (patience_ % 1s).count()};
  auto& state = places_[worker].state;
  for (State seen = state.load(); seen != State::kAwake; seen = state.load()) {
    if (syscall(SYS_futex, &state, FUTEX_WAIT, seen, &patience) != 0 && errno == ETIMEDOUT) {
      while_late();
      rouse(worker);
    }
  }
  if (const WallTime woken_at = places_[worker].woken_at.exchange({}); woken_at != WallTime{}) {
    const WallTime now = exact_wall_time();
    note_delay(worker, now, now - woken_at);
  }
}

void CoreScheduler::wake(LocalIndex worker) {
  Place& place = places_[worker];
  if (!begin_waking(place, State::kAsleep)) {
    return;
  }
  if (const int seat = take_seat(place.last_seat); seat != kNoSeat || !has_seats()) {
    place.woken_at = exact_wall_time();
    return finish_waking(place, seat);
  }
  ++cores_.queued;
  place.state.store(State::kQueued);
  deal_free_seats();
}

void CoreScheduler::rouse(LocalIndex worker) {
  if (Place& place = places_[worker]; begin_waking(place, State::kAsleep) || begin_waking(place, State::kQueued)) {
    finish_waking(place, take_seat(place.last_seat));
  }
}

void CoreScheduler::put_seat_on(int seat, int core) {
  cores_.core_of_seat[seat] = core;
  cores_.shunning[seat].until = WallTime{};
  if (seat == seats()) {
    ++cores_.seats;
    free_seat(seat);
  }
  // Its holder may be waiting for the old core, or be in a long grant.
  for (Place& place : places_) {
    if (place.seat == seat) {
      pin(place.pid, core);
      place.pinned_to = kUnknownCore;
    }
  }
  deal_free_seats();
}

// Whoever frees a seat or queues a worker calls this afterwards, so one of the two sees the other.
void CoreScheduler::deal_free_seats() {
  while (cores_.queued.load() != 0) {
    Place* place = furthest_behind_in_queue();
    const int seat = place != nullptr ? take_seat(place->last_seat) : kNoSeat;
    if (seat == kNoSeat) {
      return;
    }
    if (begin_waking(*place, State::kQueued)) {
      finish_waking(*place, seat);
    } else {
      free_seat(seat);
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

void CoreScheduler::finish_waking(Place& place, int seat) {
  move_to(place, seat);
  place.state.store(State::kAwake);
  syscall(SYS_futex, &place.state, FUTEX_WAKE, 1);
}

void CoreScheduler::move_to(Place& place, int seat) const {
  place.seat = seat;
  if (seat != kNoSeat) {
    place.last_seat = seat;
  }
  if (const int core = seat == kNoSeat ? kNoCore : core_of(seat); place.pinned_to.exchange(core) != core) {
    pin(place.pid, core);
  }
}

// With no core, it is kept to all that the seats have.
void CoreScheduler::pin(int pid, int core) const {
  cpu_set_t allowed{};
  const auto allow = [&](int cpu) {
    if (cpu != kNoCore) {
      CPU_SET(cpu, &allowed);
    }
  };
  allow(core);
  std::for_each_n(cores_.core_of_seat.begin(), core == kNoCore ? seats() : 0, allow);
  sched_setaffinity(pid, sizeof allowed, &allowed);
}

int CoreScheduler::take_seat(int preferred) {
  const WallTime now = coarse_wall_time();
  const int seat = take_seat(preferred, now);
  if (seat != kNoSeat || !has_met_strangers(now)) {
    return seat;
  }
  // Whoever next frees one of these, or spins in it, serves the queue.
  const auto seated = std::ranges::count_if(places_, [](const Place& place) { return place.seat != kNoSeat; });
  return cores_.is_tight && seated >= kSeatsEnoughForTurns ? kNoSeat : take_seat(preferred, WallTime::max());
}

// The core that a worker last had may still hold its cache.
int CoreScheduler::take_seat(int preferred, WallTime now) {
  const auto take = [&](int seat) {
    return core_of(seat) != kNoCore && cores_.shunning[seat].until.load() <= now &&
           (cores_.free[seat / kSeatsInAWord].fetch_and(~bit_of(seat)) & bit_of(seat)) != 0;
  };
  if (preferred != kNoSeat && take(preferred)) {
    return preferred;
  }
  for (int first = 0; first < seats(); first += kSeatsInAWord) {
    for (uint64_t free = cores_.free[first / kSeatsInAWord].load(); free != 0; free &= free - 1) {
      if (const int seat = first + std::countr_zero(free); take(seat)) {
        return seat;
      }
    }
  }
  return kNoSeat;
}

void CoreScheduler::free_seat(int seat) {
  if (seat != kNoSeat) {
    cores_.free[seat / kSeatsInAWord] |= bit_of(seat);
  }
}

}  // namespace simclock::engine
