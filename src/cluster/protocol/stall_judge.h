#pragma once

#include <optional>

#include "cluster/protocol/backoff.h"
#include "cluster/protocol/stall.h"

namespace simclock::cluster {

// Decides when one host's stall is a fault. Nothing tells a hang from a very slow step but waiting, so a host gets one
// timeout at first and twice as long each time after. One that is only slow thus costs a few recoveries, and then none.
// Workers that never go on would cost ever more, so from their third stall their host is better avoided.
class StallJudge {
 public:
  explicit StallJudge(Duration host_timeout) : host_timeout_(host_timeout) {}

  void note(const Stall& stall, WallTime now);
  // The host's stall has cost a recovery.
  void convict(const Stall& stall, WallTime now);
  void stop_avoiding() { avoided_until_ = {}; }

  [[nodiscard]] Duration patience(WallTime now) const { return patience_.span(host_timeout_, now); }
  // Whether guests should go elsewhere, if they can.
  [[nodiscard]] bool avoids(WallTime now) const { return now < avoided_until_; }
  // What the host is still reporting, if anything.
  [[nodiscard]] const Stall* stall(WallTime now) const;
  // The longest that its disk or relay has lately stood still.
  [[nodiscard]] Duration slowness(WallTime now) const { return now < slow_until_ ? slowness_ : 0s; }

 private:
  Duration host_timeout_;
  std::optional<Stall> stall_;
  WallTime heard_;
  Duration slowness_{};
  WallTime slow_until_;
  Backoff patience_;
  Duration lost_to_workers_{};  // In the whole run.
  WallTime avoided_until_;
};

}  // namespace simclock::cluster
