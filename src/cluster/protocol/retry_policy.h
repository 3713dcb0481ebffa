#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// How often a run is tried again while it gets no further, and how long a lost host is left alone.
class RetryPolicy {
 public:
  enum class Fault : uint8_t { kWorkerDeath, kCut, kLoss, kStallInSaving };

  // A host that is needed must be called as soon as it may be back, however often it has gone.
  static constexpr Duration kRestAfterLoss = 250ms;
  static constexpr Duration kLeastRestAfterTrouble = 2s;

  // Counts the fault. Those from before the run last got further are forgotten.
  bool allows(Fault fault, const Standing& standing) {
    forget_before(standing);
    return ++counts_[fault] < limit_of(fault);
  }

  // A split shows one pair of hosts at a time, so a cut counts only if it has been found before.
  bool allows_cut(HostId one, HostId other, const Standing& standing) {
    forget_before(standing);
    const bool is_news = cuts_.size() < kMostPairs && cuts_.insert(std::minmax(one, other)).second;
    return is_news || allows(Fault::kCut, standing);
  }

  [[nodiscard]] const std::set<std::pair<HostId, HostId>>& cuts() const { return cuts_; }

  // Whether one more would end the run.
  [[nodiscard]] bool is_last_try(Fault fault) const {
    return counts_.contains(fault) && counts_.at(fault) + 1 == limit_of(fault);
  }

  // The last try was to be without this host. If it is back too soon, its workers' deaths prove nothing new.
  void blame_for_deaths(HostId host) { blamed_ = host; }
  bool is_blamed_for_deaths(HostId host, const Standing& standing) {
    forget_before(standing);
    return blamed_ == host;
  }

 private:
  static constexpr size_t kMostPairs = 256;

  // While lost work is repeated, only the checkpoint moves.
  void forget_before(const Standing& standing) {
    if (standing.shown_until > shown_until_ || standing.checkpoint.at > checkpoint_at_) {
      shown_until_ = std::max(shown_until_, standing.shown_until);
      checkpoint_at_ = std::max(checkpoint_at_, standing.checkpoint.at);
      blamed_.reset();
      counts_.clear();
      cuts_.clear();
    }
  }

  static constexpr uint32_t limit_of(Fault fault) { return fault == Fault::kLoss ? 64 : fault == Fault::kCut ? 16 : 4; }

  Instant shown_until_;
  Instant checkpoint_at_;
  std::optional<HostId> blamed_;
  std::map<Fault, uint32_t> counts_;
  std::set<std::pair<HostId, HostId>> cuts_;
};

}  // namespace simclock::cluster
