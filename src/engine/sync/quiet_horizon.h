#pragma once

#include <optional>
#include <vector>

#include "engine/sync/exchange.h"

namespace simclock::engine {

// One worker's horizon, from the earliest time at which each worker can next do anything. Whatever is yet to be sent
// stems from one of those, and takes at least the shortest chain of lookaheads to get here. So an idle worker holds
// nobody back, and need not move its clock. A PromiseBook speaks for other hosts' workers. See
// journal/decisions/engine/quiet-promises.md.
class QuietHorizon {
 public:
  // What a worker has taken in, of the two things that can give it an earlier event.
  struct Seen {
    Stamp stamp = 0;
    uint32_t news_version = 0;
  };

  QuietHorizon(Exchange& exchange, const Lookaheads& lookaheads, WorkerId worker);

  [[nodiscard]] Duration chain_from(WorkerId other) const { return chains_[other]; }

  // `next_event` allows for all that has been `seen`.
  Instant look(Instant clock, Instant next_event, Seen seen);

  // The rest are as of the last look.

  // No news that has yet to be posted takes effect before this.
  [[nodiscard]] Instant news_known_until() const;
  // No other worker has anything to do that waits for this one's clock to show less.
  [[nodiscard]] Instant awaited_from() const { return awaited_from_; }
  // The worker that sets the horizon, and what it must show for that to grow.
  [[nodiscard]] Awaited hindmost() const;
  // Of those that keep the horizon short of `wanted`, the one that is likely to be the last to stop doing so. Idle
  // workers so form a queue, in which each is stirred only as its own turn comes near.
  [[nodiscard]] std::optional<Awaited> last_in_the_way(Instant wanted) const;
  // If at least `turns` of them do, what one will show when about that many are left.
  [[nodiscard]] std::optional<Awaited> turns_before(Instant wanted, size_t turns) const;

 private:
  struct Peer {
    WorkerId worker;
    const ClockBoard* board;
    const std::atomic<Stamp>* stamp;
    Duration from;  // Along the shortest chain.
    Duration to;
    Instant clock;
    Instant first_effect;  // Nothing that stems from what is known of it gets here before this.
    Instant quiet_until;
    Stamp seen;

    [[nodiscard]] Instant promise() const;
    [[nodiscard]] Awaited to_promise(Instant wanted) const;
  };

  // Null if there is none.
  [[nodiscard]] const Peer* last_short_of(Instant wanted) const;

  Exchange& exchange_;
  const std::atomic<Stamp>& stamp_;
  std::vector<Duration> chains_;
  std::vector<Peer> peers_;
  Duration shortest_chain_ = kForever;
  Duration round_trip_ = kForever;
  Instant earliest_anywhere_ = kNotStarted;
  Instant awaited_from_ = kNotStarted;
};

}  // namespace simclock::engine
