#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "engine/sync/exchange.h"
#include "engine/sync/grid.h"
#include "engine/sync/quiet_horizon.h"
#include "engine/sync/spin_budget.h"

namespace simclock::engine {

// One worker's dealings with the others' clocks: how far it may go, telling them how far it has gone, and waiting.
class Pacer {
 public:
  // News may wake a port `foresight` before it takes effect.
  Pacer(Exchange& exchange, const PlanLayout& layout, WorkerId worker, Grid grid, Duration foresight = 0ns);

  // No packet that is not yet in this worker's rings is due before the result, and no news that has yet to be posted
  // takes effect before it. Read both after this. The rule is in docs/internals/engine.md, under "The horizon".
  Instant horizon(Instant own_clock, Instant next_event);
  // Whether a packet has come since the last call. If so, the worker must empty its rings.
  bool take_stamp() {
    const Stamp stamp = desk_.stamp.load();
    return std::exchange(stamp_seen_, stamp) != stamp;
  }
  // Likewise for news, which the worker must then read.
  bool take_news() {
    const uint32_t version = exchange_.news_version();
    return std::exchange(news_seen_, version) != version;
  }
  void note_sent() {
    awaited_from_ = kNotStarted;
    last_sent_ = published_;
  }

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
  // Each cut costs every busy guest a grant. So a round grows, up to a whole `step` of the guests, while nobody is
  // waiting for it, or as the guests go on computing without a word.
  [[nodiscard]] Instant next_showing(Instant start, Duration step) const {
    if (start >= next_publication_) {
      return start;
    }
    constexpr int kRoundsInASilence = 64;
    const Duration of_silence = std::min((start - last_sent_) / kRoundsInASilence, least_outbound_);
    const Duration wanted = std::max(awaited_from_ - start, of_silence);
    return start + std::max(stride_, std::min(wanted, step));
  }

  // The worker has reached the horizon that it knew, or a hold. It may not pass `stop`.
  void stopped(const Outlook& outlook, Instant stop);

  // Whether it would spin if it had to wait.
  [[nodiscard]] bool has_time_to_spare() const { return core_scheduler_.may_spin(local_index_); }
  // If not, it would not keep what it fetched now.
  [[nodiscard]] bool is_turn_near() const { return !doze_until(); }
  // Waits until horizon() may have grown to some use, or somebody calls. It may return early.
  void wait_for_horizon();
  // Waits until every worker has reached `instant`, or somebody calls, and tells whether they have.
  bool wait_for_all(Instant instant);
  void wait_for_call();

 private:
  enum class Manner : uint8_t {
    kPressing,
    kResting,  // On its promise to be quiet.
    kDozing,   // The same, with its turn so far off that another may have its core.
  };

  struct Peer {
    WorkerId worker;
    Lookahead lookahead;
  };

  [[nodiscard]] Duration lookahead_from(WorkerId other) const {
    return other == worker_ ? kForever : std::ranges::lower_bound(peers_, other, {}, &Peer::worker)->lookahead.least();
  }
  void agree_to_skip(Instant idle_until);
  void call_relay();
  [[nodiscard]] bool may_give_way() const;
  // Nothing if its turn is near.
  [[nodiscard]] std::optional<Awaited> doze_until() const;
  void promise_quiet(Instant clock, Instant until);
  // A sleeper is woken only at `sleep_until`.
  void wait(const Awaited& awaited, Instant sleep_until, Manner manner = Manner::kPressing);
  // These return once `over`, or when it is better to sleep. The first tells since when, if it went on for long.
  template <class Over>
  std::optional<WallTime> spin(Over over, WorkerId awaited, Manner manner);
  template <class Over>
  void spin_as_giver(Over over);
  // After a lap that began at `before`. Gives the time.
  WallTime end_lap(WallTime before, SpinBudget& budget, bool rests);

  Exchange& exchange_;
  WorkerId worker_;
  LocalIndex local_index_;
  Desk& desk_;
  CoreScheduler core_scheduler_;
  Grid grid_;
  Duration foresight_;
  Duration longest_rest_;  // For which it spins, in wall time.
  std::vector<Peer> peers_;
  std::optional<QuietHorizon> quiet_;  // The host tree carries only clocks, and a window's grid promises more.
  Duration least_inbound_ = kForever;
  Duration least_outbound_ = 10ms;  // Progress is read from the clock too, even with nobody else to tell.
  Duration stride_;
  Duration least_to_other_hosts_ = kForever;

  Instant published_ = kNotStarted;
  Instant next_publication_ = kNotStarted;
  Instant next_relay_call_ = kNotStarted;
  Instant last_sent_ = kNotStarted;
  Outlook shown_;
  Outlook relayed_;
  Stamp stamp_seen_ = 0;
  uint32_t news_seen_ = 0;
  std::pair<Instant, Stamp> promised_{kNotStarted, 0};
  std::pair<Stamp, WallTime> last_stirring_{};  // When it first rested with that stamp.
  bool rests_ = false;                          // On that promise, since it last stopped.
  SpinBudget spin_budget_;
  SpinBudget rest_budget_;
  // As of the last horizon().
  uint32_t calls_seen_ = 0;
  Awaited slowest_{};
  Instant awaited_from_ = kNotStarted;
};

}  // namespace simclock::engine
