#include "engine/sync/stand_in.h"

#include <algorithm>
#include <utility>

namespace simclock::engine {

namespace {

constexpr WorkerState kOfNoWorkers{kNever, {kNever, kNotStarted, kNever}};

}  // namespace

StandIn::StandIn(size_t peers, const std::set<size_t>& fellows, Instant checkpoint)
    : clocks_heard_(peers),
      unfed_(peers),
      checkpoint_(checkpoint),
      least_of_fellows_(fellows.empty() ? kOfNoWorkers : WorkerState{}) {
  std::ranges::for_each(fellows, [this](size_t peer) { fellows_[peer]; });
}

void StandIn::note_feed(size_t peer, Receipt receipt, Instant least_clock, bool is_branch) {
  clocks_heard_[peer] = std::move(receipt.clocks);
  for (const uint64_t fingerprint : receipt.packets) {
    owed_.insert(key_of(peer, fingerprint));
  }
  for (const uint64_t fingerprint : receipt.packets_beyond) {
    owed_beyond_.insert(key_of(peer, fingerprint));
  }
  if (is_branch && has_fellows()) {
    taken_by_branch_[peer] = std::move(is_fellow(peer) ? receipt.packets_beyond : receipt.packets);
  }
  if (!is_fellow(peer)) {
    survivors_clock_ = std::min(survivors_clock_.value_or(kNever), least_clock);
    // Its workers may not have started yet.
    latest_clock_ = std::max<std::optional<Instant>>(latest_clock_, std::max(least_clock, checkpoint_));
  }
  latest_clock_ = std::max(latest_clock_, receipt.latest_clock);
  // All fellows come to the same, so that they can share their skips.
  others_clock_ =
      std::min({others_clock_, survivors_clock_.value_or(kNever), receipt.survivors_clock.value_or(kNever)});
  --unfed_;
}

// A branch waits only for the other branches, and a tree has no circles.
std::optional<Receipt> StandIn::receipt_for_fellow(size_t peer, const std::function<bool(size_t)>& is_branch) {
  for (size_t other = 0; other < clocks_heard_.size(); ++other) {
    const bool is_needed = !is_fellow(other) || (other != peer && is_branch(other) && is_branch(peer));
    if (is_needed && awaits_feed_from(other)) {
      return std::nullopt;
    }
  }
  Receipt receipt{.clocks = {kNotStarted}, .survivors_clock = survivors_clock_, .latest_clock = latest_clock_};
  for (const auto& [branch, packets] : taken_by_branch_) {
    if (branch != peer && is_branch(peer)) {
      receipt.packets_beyond.insert(receipt.packets_beyond.end(), packets.begin(), packets.end());
    }
  }
  fellows_.at(peer).is_fed = true;
  if (std::ranges::all_of(fellows_, [](const auto& each) { return each.second.is_fed; })) {
    taken_by_branch_.clear();
  }
  return receipt;
}

void StandIn::hear_fellow(size_t peer, const WorkerState& state) {
  WorkerState& known = fellows_.at(peer).state;
  known = {std::max(known.clock, state.clock), state.outlook};
  least_of_fellows_ = kOfNoWorkers;
  for (const auto& [each, fellow] : fellows_) {
    least_of_fellows_.include(fellow.state);
  }
}

bool StandIn::is_news_for_fellows(const WorkerState& told, const WorkerState& own, bool looks_idle) const {
  if (told.clock < others_clock_ &&
      (own.clock >= others_clock_ || interval_start(own.clock) > interval_start(told.clock))) {
    return true;
  }
  Instant sent_until = std::max(own.outlook.sent_until, checkpoint_ + 1ns);
  for (const auto& [each, fellow] : fellows_) {
    const Instant its = fellow.state.outlook.sent_until;
    sent_until = its == kNever ? sent_until : std::max(sent_until, its);
  }
  // The others must learn how far their clocks have to go before a skip, even while this one's has not.
  return are_fellows_behind() && looks_idle &&
         (own.outlook.sent_until != told.outlook.sent_until ||
          is_news_for_skipping(told.outlook, own.outlook, sent_until));
}

bool StandIn::has_caught_up_with_another(const std::vector<WorkerState>& workers) {
  const size_t count = std::ranges::count_if(clocks_heard_, [&](const std::vector<Instant>& heard) {
    return std::ranges::equal(workers, heard, std::greater_equal{}, &WorkerState::clock);
  });
  return std::exchange(peers_caught_up_with_, count) < count;
}

Instant StandIn::news_heard_until() const {
  Instant until = kNotStarted;
  for (const std::vector<Instant>& heard : clocks_heard_) {
    until = std::max(until, std::ranges::min(heard));
  }
  return until;
}

}  // namespace simclock::engine
