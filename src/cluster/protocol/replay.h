#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/protocol/ledger.h"
#include "network/transit.h"

namespace simclock::cluster {

// The workers that a plan gave one host. They keep that host's number wherever they run later.
using Share = uint32_t;
using Shares = std::set<Share>;

// Workers in one shared memory have no relay to keep what they send. And with only one share, a new plan costs no more.
inline bool allows_replays(const engine::Plan& plan) { return !plan.shares_memory && plan.neighbours.size() > 1; }

// How an epoch goes on with the workers and the plan of the one before. See
// journal/decisions/cluster/replaying-a-lost-host.md.
struct Replay {
  std::map<Share, HostId> homes;
  Shares lost;  // Only these go back to the checkpoint.
  network::CheckpointNumber checkpoint = 0;
  network::CheckpointNumber checkpoints_ordered = 0;

  [[nodiscard]] Shares shares_on(HostId host) const {
    Shares shares;
    for (const auto& [share, home] : homes) {
      if (home == host) {
        shares.insert(share);
      }
    }
    return shares;
  }
  [[nodiscard]] Shares lost_on(HostId host) const {
    Shares shares = shares_on(host);
    std::erase_if(shares, [this](Share share) { return !lost.contains(share); });
    return shares;
  }
  SIMCLOCK_FIELDS(homes, lost, checkpoint, checkpoints_ordered)
};

}  // namespace simclock::cluster
