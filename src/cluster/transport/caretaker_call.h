#pragma once

// What hosts and commands ask each other about a run, without a coordinator between them.

#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/remedy.h"
#include "cluster/protocol/vote.h"
#include "cluster/transport/socket.h"

namespace simclock::cluster {

// A host's standing in a run, by its own disk.
struct Seat {
  std::optional<HostId> host;  // None until it has voted.
  Vote vote;                   // Less the lists of files, recoveries and reports.
  bool is_released = false;
  bool is_at_work = false;
  bool serves_command = false;  // A user's `run` or `resume`, which it has heard from lately.
  bool may_be_old = false;      // Its agent has not itself accepted that ledger, so the disk may be a snapshot.
  bool is_given_up = false;     // By its study, which has put another run in its place.
  SIMCLOCK_FIELDS(host, vote, is_released, is_at_work, serves_command, may_be_old, is_given_up)
};

// Answered with CaretakerNews. It changes nothing on the host's disk.
struct CaretakerCall {
  std::optional<HostAddress> coordinator;  // The caller, if it coordinates.
  std::vector<HostAddress> hints;          // Where the caller has found hosts that the ledger has elsewhere.
  std::optional<uint64_t> stops_term;      // For the host that coordinates.
  bool wants_coordinator = false;          // To change the run's hosts, which may be what it is waiting for.
  SIMCLOCK_FIELDS(coordinator, hints, stops_term, wants_coordinator)
};

// A host's own tries to coordinate, since the run last got further or was left to its hosts.
struct Setbacks {
  uint32_t failures = 0;
  uint32_t waits = 0;   // For hosts that were away, which is no failure.
  uint32_t deaths = 0;  // Of its agent, in the midst of one.
  Instant final_until;
  Version version;  // Of the newest ledger, after the last of them.
  std::string reason;
  FailureCause cause = FailureCause::kOther;

  [[nodiscard]] bool still_count(const Ledger& newest) const {
    return final_until >= newest.final_until() && version.epoch.number >= newest.custody.since;
  }
  SIMCLOCK_FIELDS(failures, waits, deaths, final_until, version, reason, SinceFormat(12, cause))
};

struct CaretakerNews {
  Seat seat;
  bool coordinates = false;
  Bulletin bulletin;  // If it does.
  bool hears_coordinator = false;
  bool can_stand = false;  // It looks after the run, last reached a quorum, and has no coordinator that hangs.
  bool is_draining = false;
  Setbacks setbacks;
  SIMCLOCK_FIELDS(seat, coordinates, bulletin, hears_coordinator, can_stand, is_draining, setbacks)
};

// A Prepare, or with `history` a Commit, of an epoch that only changes the run's custody. Answered with the host's
// Vote, once that is on disk.
struct Ballot {
  Epoch epoch;
  std::optional<History> history;
  bool gives_way = false;  // A host that serves a command refuses it.
  SIMCLOCK_FIELDS(epoch, history, gives_way)
};

}  // namespace simclock::cluster
