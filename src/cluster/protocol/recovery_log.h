#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// The account of a run's recoveries that users see. Faults that come before the workers run again count as one.
class RecoveryLog {
 public:
  // Puts what earlier coordinators recorded first.
  void inherit(const std::vector<Recovery>& earlier) {
    entries_.insert(entries_.begin(), earlier.begin(), earlier.end());
  }

  void fault(const std::string& lost, const std::string& cause, WallTime since) {
    if (!since_ || resumed_) {
      entries_.push_back({.at = high_water_});
      since_ = since;
      resumed_ = false;
    }
    Recovery& entry = entries_.back();
    entry.lost = entry.lost.empty() ? lost : entry.lost;
    entry.cause += (entry.cause.empty() ? "" : "; ") + cause;
  }

  // `left_out`: the last epoch's members that are not in the new one. Only now is it known which end of a cut goes.
  void resumed_from(Instant checkpoint, const std::string& left_out) {
    if (since_ && !resumed_) {
      entries_.back().lost = left_out.empty() ? entries_.back().lost : left_out;
      entries_.back().resumed_from = checkpoint;
      entries_.back().at = std::max(entries_.back().at, checkpoint);
      resumed_ = true;
    }
  }

  // `clock` is that of the slowest worker of the present epoch.
  void reached(Instant clock, WallTime now) {
    high_water_ = std::max(high_water_, clock);
    if (since_) {
      entries_.back().wall = now - *since_;
      if (resumed_ && clock >= entries_.back().at) {
        since_.reset();
      }
    }
  }

  [[nodiscard]] const std::vector<Recovery>& entries() const { return entries_; }

 private:
  std::vector<Recovery> entries_;
  Instant high_water_;
  std::optional<WallTime> since_;  // While the last entry is still costing time.
  bool resumed_ = false;
};

}  // namespace simclock::cluster
