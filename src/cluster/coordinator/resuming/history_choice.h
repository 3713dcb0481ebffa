#pragma once

// What the hosts' ledgers say of a run, held against what its results folder says.

#include <map>
#include <optional>
#include <string>

#include "cluster/coordinator/gathering/record_gatherer.h"
#include "cluster/coordinator/hosts/contact.h"
#include "cluster/results/documents.h"

namespace simclock::cluster {

// The newest that goes on from the folder's records; failing that, the newest.
std::optional<History> choose_history(const std::map<HostId, Vote>& votes, const RecordGatherer& gatherer);

// The same, for a command that commits nothing itself: it passes over ledgers that were only proposed.
Ledger choose_saved_ledger(const std::map<HostId, Vote>& votes, const RecordGatherer& gatherer, const Summary& summary);

// If the history that prevails lacks a log, another may reach further. Then this leaves only the other's votes, and
// returns that log.
std::optional<std::string> pass_over_broken_history(std::map<HostId, Vote>& votes,
                                                    const std::vector<Contact>& contacts);

// Takes out what a host has recorded alone. Of the checkpoint, only the instant is then right.
void cut_back_to_saved(Ledger& ledger);

// Says so if the folder was once told of saved records that the ledger lacks.
std::optional<std::string> find_forgotten_records(const Ledger& ledger, const Summary& summary);

}  // namespace simclock::cluster
