#pragma once

#include <optional>
#include <string>

#include "cluster/protocol/backoff.h"
#include "cluster/protocol/stall_judge.h"

namespace simclock::cluster {

// All that a coordinator holds for or against one host.
struct HostStanding {
  explicit HostStanding(Duration host_timeout) : stalls(host_timeout) {}

  bool is_listed = false;  // Whether it answers or not.
  uint32_t machine = 0;

  WallTime last_heard;
  bool went_silent = false;  // It may be alive behind a cut, unlike one whose connection closed.
  std::string refusal;       // Why it could not join, if it has not since.

  WallTime trusted_from;  // A host that is lost again and again has to wait longer and longer to be taken back.
  Backoff probation;
  Backoff troubles;  // That it has reported itself.

  StallJudge stalls;
  WallTime needed_at;  // When the run last could not do without it, though it stalled.

  // Either way it votes and keeps copies, but gets no guests.
  std::optional<std::string> bar;  // Why. It lasts until the host connects anew, or the run cannot do without it.
  bool is_avoided = false;         // By the present plan, for its stalls.
};

}  // namespace simclock::cluster
