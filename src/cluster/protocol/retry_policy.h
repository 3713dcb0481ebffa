#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "cluster/protocol/backoff.h"
#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// How often a run is tried again while it gets no further, and how long a lost host is left alone.
class RetryPolicy {
 public:
  enum class Fault : uint8_t { kWorkerDeath, kCut, kLoss };

  // A host that is needed must be called as soon as it may be back, however often it has gone.
  static constexpr Duration kRestAfterLoss = 250ms;

  // Counts the fault. Those from before `shown_until` last moved are forgotten.
  bool allows(Fault fault, Instant shown_until) {
    forget_before(shown_until);
    return ++counts_[fault] < limit_of(fault);
  }

  // A split shows one pair of hosts at a time, so a cut counts only if it has been found before.
  bool allows_cut(HostId one, HostId other, Instant shown_until) {
    forget_before(shown_until);
    const bool is_news = cuts_.size() < kMostPairs && cuts_.insert(std::minmax(one, other)).second;
    return is_news || allows(Fault::kCut, shown_until);
  }

  [[nodiscard]] const std::set<std::pair<HostId, HostId>>& cuts() const { return cuts_; }

  // Whether one more would end the run.
  [[nodiscard]] bool is_last_try(Fault fault) const {
    return counts_.contains(fault) && counts_.at(fault) + 1 == limit_of(fault);
  }

  // A host that has just failed in a way that it reports itself is likely to do so again.
  Duration rest_after_trouble(HostId host, WallTime now) {
    return std::max<Duration>(2s, troubles_[host].strike(kRestAfterLoss, 1min, now));
  }

 private:
  static constexpr size_t kMostPairs = 256;

  void forget_before(Instant shown_until) {
    if (shown_until > counted_since_) {
      counted_since_ = shown_until;
      counts_.clear();
      cuts_.clear();
    }
  }

  static constexpr uint32_t limit_of(Fault fault) {
    return fault == Fault::kWorkerDeath ? 4 : fault == Fault::kCut ? 16 : 64;
  }

  Instant counted_since_;
  std::map<Fault, uint32_t> counts_;
  std::set<std::pair<HostId, HostId>> cuts_;
  std::map<HostId, Backoff> troubles_;
};

}  // namespace simclock::cluster
