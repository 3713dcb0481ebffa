#pragma once

#include <vector>

#include "engine/sync/exchange.h"
#include "engine/sync/grid.h"
#include "engine/sync/spin_budget.h"

namespace simclock::engine {

// One worker's dealings with the others' clocks: how far it may go, telling them how far it has gone, and waiting.
class Pacer {
 public:
  Pacer(Exchange& exchange, const PlanLayout& layout, WorkerId worker, Grid grid);

  // No packet that is not yet in this worker's rings is due before the result. Read the rings after this.
  Instant horizon();

  // Nothing is left to happen on any worker before this, given this one's next event.
  [[nodiscard]] Instant idle_until(Instant next_event) const {
    return peers_.empty() ? next_event : exchange_.idle_until();
  }

  void publish(Instant clock);
  // Cheap enough for every round: it tells the others only when that could be of use to them.
  void passed(Instant clock) {
    if (clock >= next_publication_) {
      publish(clock);
      core_scheduler_.queue_if_floating(local_index_, clock);
    }
  }

  // Where a round whose first event is at `start` should stop, so that the others hear of progress while they can use
  // it. If they have yet to hear of the quiet stretch before `start`, that comes first.
  [[nodiscard]] Instant next_showing(Instant start) const {
    return start >= next_publication_ ? start : start + stride_;
  }

  // The worker has reached the horizon that it knew, or a hold.
  void stopped(const Outlook& outlook);

  // Whether it would spin if it had to wait.
  [[nodiscard]] bool has_time_to_spare() const { return core_scheduler_.may_spin(local_index_); }
  // Waits until horizon() may have grown, or somebody calls. It may return early.
  void wait_for_horizon();
  // Waits until every worker has reached `instant`, or somebody calls, and tells whether they have.
  bool wait_for_all(Instant instant);
  void wait_for_call();

 private:
  struct Peer {
    WorkerId worker;
    Lookahead lookahead;
  };

  void agree_to_skip(Instant idle_until);
  void call_relay();
  void wait(WorkerId worker, Instant spin_until, Instant sleep_until);

  Exchange& exchange_;
  WorkerId worker_;
  LocalIndex local_index_;
  Desk& desk_;
  CoreScheduler core_scheduler_;
  Grid grid_;
  std::vector<Peer> peers_;
  Duration least_inbound_ = kForever;
  Duration stride_;
  Duration least_to_other_hosts_ = kForever;

  Instant published_ = kNotStarted;
  Instant next_publication_ = kNotStarted;
  Instant next_relay_call_ = kNotStarted;
  Outlook shown_;
  Outlook relayed_;
  SpinBudget spin_budget_;
  // As of the last horizon().
  uint32_t calls_seen_ = 0;
  const Peer* slowest_ = nullptr;
  Instant slowest_clock_;
};

}  // namespace simclock::engine
