#pragma once

#include <functional>
#include <queue>
#include <utility>
#include <vector>

#include "engine/plan/plan_layout.h"
#include "engine/sync/clock_board.h"

namespace simclock::engine {

// What a worker's outlook must say of the packets that it has sent to others. No time is skipped until every clock has
// passed those that are due soon. One that is due much later counts as an event of the sender's, a lookahead before it
// is due. So the time up to there can be skipped, whether or not its receiver has heard of it.
class SentPackets {
 public:
  SentPackets(const Lookaheads& lookaheads, WorkerId worker) : lookaheads_(lookaheads.from.size()) {
    for (const auto& [to, lookahead] : lookaheads.from[worker]) {
      lookaheads_[to] = lookahead.least();
    }
  }

  void add(WorkerId to, Instant due, Instant clock) {
    constexpr Duration kSoon = 100us;
    const Duration lookahead = lookaheads_[to];
    if (due - clock > kRoundsWorthSkipping * lookahead + kSoon) {
      pass(clock);
      distant_.emplace(due - lookahead, due);
    } else {
      sent_until_ = std::max(sent_until_, due + 1ns);
    }
  }

  // A restored worker no longer knows what it had sent. The others had all of that when they left the checkpoint, but
  // one that has not been restored may still show an outlook from before.
  void add_all_before(Instant checkpoint) { sent_until_ = std::max(sent_until_, checkpoint + 1ns); }

  // A cue may wake guests or ports anywhere from `due` on. Their workers may not have heard of that yet.
  void add_news(Instant due) { distant_.emplace(due, due); }

  Outlook outlook(Instant clock, Instant next_event) {
    pass(clock);
    return {clock, sent_until_, distant_.empty() ? next_event : std::min(next_event, distant_.top().first)};
  }

 private:
  using Distant = std::pair<Instant, Instant>;  // The event, and when the packet is due.

  void pass(Instant clock) {
    for (; !distant_.empty() && distant_.top().first < clock; distant_.pop()) {
      sent_until_ = std::max(sent_until_, distant_.top().second + 1ns);
    }
  }

  std::vector<Duration> lookaheads_;  // To each worker that it passes packets to.
  Instant sent_until_ = kNotStarted;
  std::priority_queue<Distant, std::vector<Distant>, std::greater<>> distant_;
};

}  // namespace simclock::engine
