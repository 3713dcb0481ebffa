#pragma once

#include <optional>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Commits one ledger at a time. That takes a quorum of every electorate that it names, and all the voters too: a
// silent one stops the run anyway, and this way one rolled-back disk cannot hide a commit from a later quorum.
//
// A voter cannot tell whether its last ledger was committed. So one that takes the run further is followed by another
// that says it was. Any one voter can then prove all that users are told.
//
// A third follows, which says that the second was committed, and only that one is reported. So a voter that goes on
// alone knows what the others can prove, and one whose disk is sound shows that those who cannot were rolled back.
class Committer {
 public:
  explicit Committer(Team& team) : team_(team) {}

  // Fills in the version.
  void propose(History history, WallTime now);
  // No host hears of the first proposal until release is called.
  void withhold() { is_withheld_ = true; }
  void release(WallTime now);
  // Returns whether this answer committed the proposal, and every voter can prove it.
  bool on_accepted(HostId host, const Accepted& answer, WallTime now);

  [[nodiscard]] bool busy() const { return busy_; }
  [[nodiscard]] const History& proposal() const { return proposal_; }
  [[nodiscard]] WallTime proposed_at() const { return proposed_at_; }
  // As on_accepted last reported it, if it has.
  [[nodiscard]] std::optional<Instant> reported_saved_until() const { return reported_saved_until_; }
  // Those who have yet to accept the proposal, while it is not committed.
  [[nodiscard]] Hosts awaited() const;
  [[nodiscard]] bool involves(HostId host) const { return audience_.contains(host); }

 private:
  Team& team_;
  History proposal_;
  WallTime proposed_at_;
  std::optional<Instant> reported_saved_until_;
  uint64_t sequence_ = 0;
  bool busy_ = false;
  bool is_end_proven_ = false;
  bool is_withheld_ = false;
  Hosts audience_;
  Electorate accepted_by_;
};

}  // namespace simclock::cluster
