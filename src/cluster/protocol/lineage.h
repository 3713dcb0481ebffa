#pragma once

// Disks that are rolled back forget their promises, and the run may then go on without what was committed. No protocol
// can prevent that, but any two ledgers show it.

#include <map>
#include <optional>
#include <string>

#include "cluster/protocol/vote.h"

namespace simclock::cluster {

// That a host accepted a ledger does not show that it was committed. This is the newest that it does show to be.
std::optional<Version> last_proven_commit(const Ledger& ledger);

// Whether the votes show that a run could go on without `ledger`: a voter has only the one before it, and no majority
// has this one. Without such a voter, the ledger may have been committed and announced.
bool was_never_committed(const Ledger& ledger, const std::map<HostId, Vote>& votes);

// What a run of so many hosts starts from. Its first ledger needs a quorum of them, as any other does of the last.
History founding_history(uint32_t hosts);

// Whether the newer of the two lacks a commit that the older one proves.
bool have_parted(const Ledger& one, const Ledger& other);

// Says which of `votes` hold another history than `ledger`, if any do.
std::optional<std::string> find_other_history(const Ledger& ledger, const std::map<HostId, Vote>& votes,
                                              bool repeatable);

}  // namespace simclock::cluster
