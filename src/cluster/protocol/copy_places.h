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

// The best candidate for one more copy, unless all are keepers. In order of weight, it is sure to be in another rack,
// may be in one, is on another machine, has room, is far from the keepers in the list of hosts, and is convenient. Far
// counts only where racks are not named: neighbours often share one, so no third of the list should hold every copy.
std::optional<HostId> next_keeper(const Roster& roster, const CopyChoice& choice);

// How far apart copies are. In a run without racks, each host has one to itself. In a run with racks, a host whose
// rack is not sure adds none.
struct Spread {
  size_t hosts = 0;
  size_t racks = 0;
  size_t machines = 0;

  auto operator<=>(const Spread&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

// The most that so many copies can have on these hosts.
Spread spread_of(const Roster& roster, const Hosts& hosts, size_t copies);

// A host whose rack is not sure keeps what it writes, so its files may need one keeper more than there are `copies`.
std::optional<HostId> extra_keeper(const Roster& roster, const CopyChoice& choice, size_t copies);

}  // namespace simclock::cluster
