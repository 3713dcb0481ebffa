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

// The best candidate for one more copy, unless all are keepers. In order of weight, it is on another machine, has room,
// is far from the keepers in the list of hosts, and is convenient. Neighbours often share a rack, so far means that no
// third of the list holds every copy.
std::optional<HostId> next_keeper(const Roster& roster, const CopyChoice& choice);

}  // namespace simclock::cluster
