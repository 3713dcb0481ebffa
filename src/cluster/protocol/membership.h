#pragma once

#include "cluster/protocol/epoch_driver.h"

namespace simclock::cluster {

// Decides when hosts come into an epoch that is under way, and whether they may leave it.
class Membership {
 public:
  Membership(EpochDriver& driver, Roster& roster);

  void on_probed(HostId sender, const Probed& answer, WallTime now);
  void on_promised(HostId host, const Promised& promise) { promised_[host] = promise.vote.disk; }
  void forget(HostId host);
  // `clock` is the slowest worker's.
  void advance(Instant clock, WallTime now);

  // Begins to move the host's guests and copies to the others, or says how far that is.
  HostAnswer drain(HostId host, WallTime now);

 private:
  void note_unreached(HostId host, HostId other, WallTime now);
  void invite(HostId host, Instant clock, WallTime now);
  void consider_moving_guests(WallTime now);
  [[nodiscard]] std::optional<std::string> why_needed(HostId host) const;

  EpochDriver& driver_;
  const Team& team_;
  Roster& roster_;
  // A host that is no member shows that it reaches one, promises the epoch, and is then taken in.
  Hosts probing_;
  // The address of one that a user adds may lead to it only from the coordinator. An agent makes one probe at a time.
  std::optional<HostId> called_back_;
  Hosts doubted_;  // Their last probe has failed.
  Hosts reaching_;
  Electorate promised_;
  Hosts newcomers_;  // No plan has been tried with them yet.
};

// Takes those that are leaving out of a new team's members, if the others will do.
void set_aside_leavers(Team& team, Roster& roster, WallTime now);

}  // namespace simclock::cluster
