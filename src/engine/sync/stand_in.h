#pragma once

#include <tsl/robin_set.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>
#include <vector>

#include "base/fields.h"
#include "base/hash.h"
#include "engine/sync/clock_board.h"
#include "engine/sync/grid.h"

namespace simclock::engine {

// What one peer had taken from workers that are lost, since the checkpoint from which they are replayed.
struct Receipt {
  std::vector<Instant> clocks;  // For each of them.
  std::vector<uint64_t> packets;
  // A fellow has taken nothing. It tells the least and the latest clock of the survivors that have fed it; and if it is
  // a branch of the host tree, the packets that survivors beyond it had taken from there.
  std::optional<Instant> survivors_clock;
  // A survivor tells the latest clock of a MessageSerial here. The lost host may have agreed to a skip that no survivor
  // had, and the stand-in's serials count only once they are later than all of that host's.
  std::optional<Instant> latest_clock;
  std::vector<uint64_t> packets_beyond;
  SIMCLOCK_FIELDS(clocks, packets, survivors_clock, latest_clock, packets_beyond)
};

struct ReplayedDifferently : std::runtime_error {
  explicit ReplayedDifferently(const std::string& how) : std::runtime_error("the replayed workers " + how) {}
};

// The part of a relay whose workers stand in for lost ones. They begin at a checkpoint, and all others are far ahead.
// It decides what they may know of those others, and checks that they say again all that the lost ones had said, and
// nothing that those had kept silent about. Its *fellows* stand in for other lost hosts at the same time, and keep step
// with it from the checkpoint on. No I/O. See journal/decisions/cluster/replaying-a-lost-host.md.
class StandIn {
 public:
  // From the clock of any other worker at the loss, to an instant at which none of the lost had yet done anything.
  // They may still be running while their peers turn away from them one by one.
  static constexpr Duration kLongestOverlap = 5 * kLongestLead;

  // `fellows` are positions among the peers.
  StandIn(size_t peers, const std::set<size_t>& fellows, Instant checkpoint);

  [[nodiscard]] bool awaits_feed_from(size_t peer) const { return clocks_heard_[peer].empty(); }
  // Once the feed's packets are in the workers' rings. `least_clock` is of the workers that it told of.
  void note_feed(size_t peer, Receipt receipt, Instant least_clock, bool is_branch);
  [[nodiscard]] bool is_fed() const { return unfed_ == 0; }

  [[nodiscard]] bool has_fellows() const { return !fellows_.empty(); }
  [[nodiscard]] bool is_fellow(size_t peer) const { return fellows_.contains(peer); }
  // The first message to a fellow has this. Nothing until all the feeds that it rests on have come.
  std::optional<Receipt> receipt_for_fellow(size_t peer, const std::function<bool(size_t)>& is_branch);
  [[nodiscard]] bool has_fed_fellow(size_t peer) const { return fellows_.at(peer).is_fed; }
  void hear_fellow(size_t peer, const WorkerState& state);
  // Whether a fellow must hear of `own`, to skip idle time or to know that this one has come as far as the survivors.
  [[nodiscard]] bool is_news_for_fellows(const WorkerState& told, const WorkerState& own, bool looks_idle) const;
  [[nodiscard]] bool are_fellows_behind() const { return least_of_fellows_.clock < others_clock_; }
  // No clock may be shown beyond this. Survivors still vouch for what a fellow has yet to repeat, and one that ran on
  // ahead would admit to packets that keep the rest from skipping.
  [[nodiscard]] Instant furthest_clock_to_show() const {
    return are_fellows_behind() ? least_of_fellows_.clock + kLongestLead : kNever;
  }

  // In all of these, `clock` is the least of its own workers'.

  // While this holds, the others must hear nothing, and their outlooks are replaced by the next.
  [[nodiscard]] bool is_behind_all(Instant clock) const { return !is_fed() || clock < others_clock_; }
  // From then on, it may have to show clocks that lie within an interval.
  [[nodiscard]] bool is_near_others(Instant clock) const { return is_fed() && clock >= interval_start(others_clock_); }
  // Their own would allow no skipping, since they admit to packets that are due long after `clock`. But a worker that
  // has left the checkpoint has all of those among its events.
  [[nodiscard]] Outlook outlook_of_others() const {
    Outlook outlook{others_clock_, checkpoint_ + 1ns, others_clock_};
    outlook.include(least_of_fellows_.outlook);
    return outlook;
  }
  [[nodiscard]] Instant others_clock() const { return others_clock_; }
  // Until this holds, a skip that the others have agreed on may leave out events that have yet to be repeated.
  [[nodiscard]] bool may_heed_skips(Instant clock) const {
    return is_fed() && clock >= std::min(others_clock_ + kLongestOverlap, kNever);
  }
  // Once this holds, all that the lost workers did must have been repeated.
  // One survivor may have turned away before it had agreed to a long skip, and another after it.
  [[nodiscard]] bool is_past_the_loss(Instant clock) const {
    return is_fed() && clock >= std::min(latest_clock_.value_or(kNever) + kLongestOverlap, kNever);
  }

  [[nodiscard]] Instant clock_heard_by(size_t peer, size_t worker) const { return clocks_heard_[peer].at(worker); }
  // Whether the lost host had sent the packet that way, and a survivor has it from there.
  [[nodiscard]] bool has_gone_by(size_t branch, uint64_t fingerprint) const {
    return owed_.contains(key_of(branch, fingerprint)) || owed_beyond_.contains(key_of(branch, fingerprint));
  }
  // Whether that peer has the packet already. It is then ticked off.
  bool is_repeat(size_t peer, uint64_t fingerprint) { return owed_.erase(key_of(peer, fingerprint)) > 0; }
  [[nodiscard]] bool has_repeated_packets() const { return owed_.empty(); }
  // Returns whether, since the last call, they have come as far as another peer had heard.
  bool has_caught_up_with_another(const std::vector<WorkerState>& workers);
  [[nodiscard]] bool is_as_far_as_heard() const { return peers_caught_up_with_ == clocks_heard_.size(); }
  // Some peer has heard all of their news from before this.
  [[nodiscard]] Instant news_heard_until() const;

 private:
  struct Fellow {
    WorkerState state;  // Of all its workers.
    bool is_fed = false;
  };

  // Many peers get the same ghost.
  static uint64_t key_of(size_t peer, uint64_t fingerprint) { return fingerprint + mix64(peer); }

  std::vector<std::vector<Instant>> clocks_heard_;  // By peer, and then by worker.
  size_t unfed_;
  Instant checkpoint_;
  std::map<size_t, Fellow> fellows_;
  WorkerState least_of_fellows_;
  std::map<size_t, std::vector<uint64_t>> taken_by_branch_;  // Or beyond it. Only until the fellows are fed.
  std::optional<Instant> survivors_clock_;                   // The least of those that have fed this one.
  std::optional<Instant> latest_clock_;                      // Of those that have fed it or its fellows.
  tsl::robin_set<uint64_t> owed_beyond_;
  size_t peers_caught_up_with_ = 0;
  Instant others_clock_ = kNever;  // The least, at the loss.
  tsl::robin_set<uint64_t> owed_;
};

}  // namespace simclock::engine
