#pragma once

#include <algorithm>
#include <optional>
#include <utility>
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

  // The fault that is about to be noted began before its host was last heard from.
  void fault_began(WallTime since) { began_ = since; }

  void fault(const std::string& lost, const std::string& cause, WallTime since) {
    since = std::min(since, std::exchange(began_, WallTime::max()));
    if (pending_) {
      pending_->cause += "; " + cause;
    } else {
      pending_ = {.lost = lost, .cause = cause, .at = high_water_};
      since_ = since;
    }
  }

  // Only now is it known which end of a cut goes, and a later epoch of the same recovery may know better.
  void note_members(const Hosts& before, const Hosts& now) {
    if (pending_) {
      left_out_.insert(before.begin(), before.end());
      std::erase_if(left_out_, [&](HostId host) { return now.contains(host); });
    }
  }

  void resumed_from(Instant checkpoint, std::optional<uint64_t> guests_repeated = {}) {
    if (pending_) {
      entries_.push_back({left_out_.empty() ? pending_->lost : host_names(left_out_),
                          pending_->cause,
                          std::max(pending_->at, checkpoint),
                          checkpoint,
                          {},
                          guests_repeated});
      pending_.reset();
      left_out_.clear();
    }
  }

  // Adds to the cause of the recovery that is under way, if any is.
  void explain(const std::string& more) {
    if (pending_) {
      pending_->cause += "; " + more;
    }
  }

  // All guests go back after all, which is no further fault.
  void give_up_replay(const std::string& why) {
    explain(why);
    if (!pending_ && !entries_.empty()) {
      entries_.back().guests_repeated.reset();
      entries_.back().cause += "; " + why;
    }
  }

  // `clock` is that of the slowest worker of the present epoch.
  void reached(Instant clock, WallTime now) {
    if (std::exchange(clock_, clock) != clock) {
      clock_moved_at_ = now;
    }
    high_water_ = std::max(high_water_, clock);
    tick(now);
    if (since_ && !pending_ && clock >= entries_.back().at) {
      since_.reset();
    }
  }

  // A recovery costs time even if the next fault comes before any worker has been heard from.
  void tick(WallTime now) {
    if (since_ && !pending_) {
      entries_.back().wall = now - *since_;
    }
  }

  [[nodiscard]] Instant clock() const { return clock_; }
  [[nodiscard]] Instant high_water() const { return high_water_; }
  [[nodiscard]] std::optional<WallTime> clock_moved_at() const { return clock_moved_at_; }
  [[nodiscard]] const std::vector<Recovery>& entries() const { return entries_; }

 private:
  std::vector<Recovery> entries_;
  std::optional<Recovery> pending_;  // It is a recovery only once the workers have been started.
  Hosts left_out_;
  Instant clock_;
  std::optional<WallTime> clock_moved_at_;
  Instant high_water_;
  WallTime began_ = WallTime::max();
  std::optional<WallTime> since_;  // While the last entry is still costing time.
};

}  // namespace simclock::cluster
