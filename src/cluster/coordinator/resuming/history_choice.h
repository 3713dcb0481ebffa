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

// Hosts remove files once an epoch's first ledger is committed, which none of them need be able to prove.
bool may_be_of_other_history(const Vote& vote, const Ledger& ledger);

// The history that prevails, if it lacks a file and another is better to go on from.
struct BrokenHistory {
  Hosts hosts;  // Their ledgers would prevail over the other's.
  std::string lost_file;
  // If so, it has lost a log before the other's end. If not, the other is whole and has all that either has saved.
  bool has_saved_more = false;
  bool is_beyond_repair = false;  // Each of its hosts has answered.
  Ledger other;

  [[nodiscard]] std::map<HostId, Vote> left_out_of(std::map<HostId, Vote> votes) const;
};

std::optional<BrokenHistory> find_broken_history(const std::map<HostId, Vote>& votes,
                                                 const std::vector<Contact>& contacts, const AddressBook& address_book);

// Takes out what a host has recorded alone. Of the checkpoint, only the instant is then right.
void cut_back_to_saved(Ledger& ledger);

// Says so if the folder was once told of saved records that the ledger lacks.
std::optional<std::string> find_forgotten_records(const Ledger& ledger, const Summary& summary);

}  // namespace simclock::cluster
