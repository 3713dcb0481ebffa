#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/backoff.h"
#include "cluster/protocol/ledger.h"
#include "cluster/protocol/stall.h"

namespace simclock::cluster {

// Decides when a stall is a fault. Nothing tells a hang from a very slow step but waiting, so a host gets one timeout
// at first and twice as long each time after. One that is only slow thus costs a few recoveries, and then none.
// Workers that never go on would cost ever more, so from their third stall their host is better avoided.
class StallJudge {
 public:
  explicit StallJudge(Duration host_timeout) : host_timeout_(host_timeout) {}

  void note(HostId host, const Stall& stall, WallTime now);
  // The host's stall has cost a recovery.
  void convict(HostId host, const Stall& stall, WallTime now);
  void stop_avoiding(HostId host) { cases_[host].avoided_until = {}; }

  [[nodiscard]] Duration patience_with(HostId host, WallTime now) const;
  // Whether guests should go elsewhere, if they can.
  [[nodiscard]] bool avoids(HostId host, WallTime now) const;
  // What the host is still reporting, if anything.
  [[nodiscard]] const Stall* stall_of(HostId host, WallTime now) const;

 private:
  struct Case {
    std::optional<Stall> stall;
    WallTime heard;
    Backoff patience;
    Duration lost_to_workers{};  // In the whole run.
    WallTime avoided_until;
  };

  Duration host_timeout_;
  std::map<HostId, Case> cases_;
};

}  // namespace simclock::cluster
