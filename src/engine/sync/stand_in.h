#pragma once

#include <tsl/robin_set.h>

#include <optional>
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
  SIMCLOCK_FIELDS(clocks, packets)
};

struct ReplayedDifferently : std::runtime_error {
  explicit ReplayedDifferently(const std::string& how) : std::runtime_error("the replayed workers " + how) {}
};

// The part of a relay whose workers stand in for lost ones. They begin at a checkpoint, and all others are far ahead.
// It decides what they may know of those others, and checks that they say again all that the lost ones had said, and
// nothing that those had kept silent about. No I/O. See journal/decisions/cluster/replaying-a-lost-host.md.
class StandIn {
 public:
  // From the clock of any other worker at the loss, to an instant at which none of the lost had yet done anything.
  // They may still be running while their peers turn away from them one by one.
  static constexpr Duration kLongestOverlap = 5 * kLongestLead;

  explicit StandIn(size_t peers) : clocks_heard_(peers), unfed_(peers) {}

  [[nodiscard]] bool awaits_feed_from(size_t peer) const { return clocks_heard_[peer].empty(); }
  // Once the feed's packets are in the workers' rings. `least_clock` is of the workers that it told of.
  void note_feed(size_t peer, Receipt receipt, Instant least_clock);
  [[nodiscard]] bool is_fed() const { return unfed_ == 0; }

  // In all of these, `clock` is the least of its own workers'.

  // While this holds, the others must hear nothing, and their outlooks are replaced by the next.
  [[nodiscard]] bool is_behind_all(Instant clock) const { return !is_fed() || clock < others_clock_; }
  // From then on, it may have to show clocks that lie within an interval.
  [[nodiscard]] bool is_near_others(Instant clock) const { return is_fed() && clock >= interval_start(others_clock_); }
  // Their own would allow no skipping, since they admit to packets that are due long after `clock`. But a worker that
  // has left the checkpoint has all of those among its events.
  [[nodiscard]] Outlook outlook_of_others(Instant checkpoint) const {
    return {others_clock_, checkpoint + 1ns, others_clock_};
  }
  // Until this holds, a skip that the others have agreed on may leave out events that have yet to be repeated.
  [[nodiscard]] bool is_past_the_loss(Instant clock) const {
    return is_fed() && clock >= std::min(others_clock_ + kLongestOverlap, kNever);
  }

  [[nodiscard]] Instant clock_heard_by(size_t peer, size_t worker) const { return clocks_heard_[peer].at(worker); }
  // Whether that peer has the packet already.
  [[nodiscard]] bool is_owed(size_t peer, uint64_t fingerprint) const {
    return owed_.contains(key_of(peer, fingerprint));
  }
  // Likewise, and ticks it off.
  bool is_repeat(size_t peer, uint64_t fingerprint) { return owed_.erase(key_of(peer, fingerprint)) > 0; }
  [[nodiscard]] bool has_repeated_packets() const { return owed_.empty(); }
  // Returns whether, since the last call, they have come as far as another peer had heard.
  bool has_caught_up_with_another(const std::vector<WorkerState>& workers);
  [[nodiscard]] bool is_as_far_as_heard() const { return peers_caught_up_with_ == clocks_heard_.size(); }
  // Some peer has heard all of their news from before this.
  [[nodiscard]] Instant news_heard_until() const;

 private:
  // Many peers get the same ghost.
  static uint64_t key_of(size_t peer, uint64_t fingerprint) { return fingerprint + mix64(peer); }

  std::vector<std::vector<Instant>> clocks_heard_;  // By peer, and then by worker.
  size_t unfed_;
  size_t peers_caught_up_with_ = 0;
  Instant others_clock_ = kNever;  // The least, at the loss.
  tsl::robin_set<uint64_t> owed_;
};

}  // namespace simclock::engine
