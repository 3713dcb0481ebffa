#include "cluster/agent/core_keeper.h"

#include <algorithm>
#include <utility>

namespace simclock::cluster {
namespace {

using engine::CoreScheduler;

constexpr int kPartsOfWhichOneIsBorne = 10;
// Moving costs a cold cache, which is far less than one time slice.
constexpr Duration kLossWorthMoving = 2ms;
constexpr Duration kLastingLoss = 15ms;
constexpr Duration kMostRemembered = 25ms;
// Where strangers are everywhere, the run is owed its share of their cores.
constexpr size_t kSeatsForEachClosed = 4;

}  // namespace

void CoreKeeper::glance(Duration since_last) {
  count_waits(since_last);
  for (int seat = 0; seat < scheduler_.seats(); ++seat) {
    tend(seat);
  }
  // Another run may have had them at first.
  if (std::cmp_less(scheduler_.seats(), wanted_)) {
    if (const std::optional<int> core = machine_.claim(false)) {
      scheduler_.put_seat_on(scheduler_.seats(), *core);
    }
  }
}

void CoreKeeper::count_waits(Duration span) {
  for (size_t worker = 0; worker < waits_.size(); ++worker) {
    const CoreScheduler::Place& place = scheduler_.places()[worker];
    const Waits now = place.pid == 0 ? Waits{} : machine_.waits_of(place.pid);
    const Waits before = std::exchange(waits_[worker], now);
    if (const int seat = place.last_seat; seat != CoreScheduler::kNoSeat && before.turns > 0 && now.turns > 0) {
      lost_[seat] += now.lost_to_strangers_since(before);
    }
  }
  for (Duration& lost : lost_) {
    lost = std::clamp(lost - span / kPartsOfWhichOneIsBorne, 0ns, kMostRemembered);
  }
}

void CoreKeeper::tend(int seat) {
  const bool is_open = scheduler_.core_of(seat) != CoreScheduler::kNoCore;
  if (is_open && lost_[seat] < kLossWorthMoving) {
    return;
  }
  if (const std::optional<int> core = machine_.claim(true)) {
    reseat(seat, *core);
  } else if (is_open && can_take_turns_ && lost_[seat] == kMostRemembered &&
             std::cmp_less_equal((closed_seats() + 1) * kSeatsForEachClosed, scheduler_.seats())) {
    reseat(seat, CoreScheduler::kNoCore);
  }
}

void CoreKeeper::reseat(int seat, int core) {
  const int old_core = scheduler_.core_of(seat);
  scheduler_.put_seat_on(seat, core);
  lost_[seat] = 0ns;
  if (old_core != CoreScheduler::kNoCore) {
    machine_.give_up(old_core);
  }
}

size_t CoreKeeper::closed_seats() const {
  size_t closed = 0;
  for (int seat = 0; seat < scheduler_.seats(); ++seat) {
    closed += scheduler_.core_of(seat) == CoreScheduler::kNoCore ? 1 : 0;
  }
  return closed;
}

uint32_t CoreKeeper::undisturbed() const {
  uint32_t count = 0;
  for (int seat = 0; seat < scheduler_.seats(); ++seat) {
    count += scheduler_.core_of(seat) != CoreScheduler::kNoCore && lost_[seat] < kLastingLoss ? 1 : 0;
  }
  return count;
}

}  // namespace simclock::cluster
