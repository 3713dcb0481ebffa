#pragma once

#include "cluster/protocol/replay.h"
#include "engine/host_engine.h"

namespace simclock::cluster {

// How an epoch goes on under a new plan with the processes of the one before, which stand at its checkpoint. See
// journal/decisions/cluster/moves-while-the-rest-run.md.
struct Handover {
  std::map<HostId, Share> kept;  // The share whose processes each host goes on with. Any other host starts anew.
  engine::Heirs heirs;
  SIMCLOCK_FIELDS(kept, heirs)
};

// Gives each worker of `next` the process on its host that has most of its guests. `homes` has the shares of `present`
// whose processes are there.
Handover match_workers(const engine::Plan& present, const std::map<Share, HostId>& homes, const engine::Plan& next);

// `next` with only the guests that must be restored, and without details.
engine::Plan arrivals_in(const engine::Plan& next, const engine::Plan& present, const engine::Heirs& heirs);

}  // namespace simclock::cluster
