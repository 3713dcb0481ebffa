#pragma once

#include <optional>
#include <string>

#include "cluster/protocol/backoff.h"
#include "cluster/protocol/ledger.h"
#include "cluster/protocol/stall_judge.h"

namespace simclock::cluster {

// All that a coordinator holds for or against one host.
struct HostStanding {
  explicit HostStanding(Duration host_timeout) : stalls(host_timeout) {}

  void keep_back(const std::string& why, WallTime now) {
    is_leaving = false;
    why_needed = why;
    needed_until = now + tries_to_leave.strike(2s, 1min, now);
  }

  bool is_listed = false;  // Whether it answers or not.
  uint32_t machine = 0;
  std::string rack;  // Empty if it is not sure.

  WallTime last_heard;
  bool went_silent = false;  // It may be alive behind a cut, unlike one whose connection closed.
  std::string refusal;       // Why it could not join, if it has not since.
  bool is_full = false;      // It was left out for having no room to vote, and has not been back.

  std::optional<HostId> apart_from;  // It was on another side of a split than that host.

  // A host that is lost again and again waits longer and longer to be a member again, and to be given guests.
  WallTime welcome_from;
  WallTime trusted_from;
  Backoff probation;
  Backoff troubles;     // That it has reported itself.
  Instant troubled_at;  // How far the run was final at the last of those.

  bool was_asked_for = false;  // The user has added it, and it has yet to be offered guests.
  bool is_leaving = false;
  std::string why_needed;  // It could not leave, and may not try again until then.
  WallTime needed_until;
  Backoff tries_to_leave;

  StallJudge stalls;
  WallTime needed_at;  // When the run last could not do without it, though it stalled.

  // With any of these it votes and keeps copies, but gets no guests.
  bool is_unlike = false;          // It could give other results than the hosts that the run began on.
  std::optional<std::string> bar;  // Why. It lasts until the host connects anew, or the run cannot do without it.
  bool is_avoided = false;         // By the present plan, for its stalls.
};

}  // namespace simclock::cluster
