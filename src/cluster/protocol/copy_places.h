#pragma once

#include <functional>
#include <optional>

#include "cluster/protocol/roster.h"

// The one rule for where copies lie. New logs, new checkpoints and every repair follow it.
namespace simclock::cluster {

struct CopyChoice {
  Hosts keepers;  // Those that have been chosen for the file so far. There must be one.
  Hosts candidates;
  Hosts roomy;
  // Decides among hosts that are equally safe. The highest wins.
  std::function<int64_t(HostId)> convenience;
};

// The best candidate for one more copy, unless all are keepers. In order of weight, it is in another rack, is on
// another machine, has room, is far from the keepers in the list of hosts, and is convenient. Far counts only where
// racks are not named: neighbours often share one, so no third of the list should hold every copy.
std::optional<HostId> next_keeper(const Roster& roster, const CopyChoice& choice);

// Whether one more member lets there be more copies, or lets them lie in more racks or on more machines.
bool would_spread_copies(const Roster& roster, const Hosts& members, HostId newcomer, size_t copies);

}  // namespace simclock::cluster
