#pragma once

#include <optional>

#include "cluster/coordinator/gathering/record_gatherer.h"
#include "cluster/coordinator/hosts/contact.h"
#include "cluster/coordinator/resuming/history_choice.h"
#include "cluster/results/documents.h"

namespace simclock::cluster {

// What a `resume` has found, before it disturbs any host.
struct Remains {
  const Setup& setup;
  const AddressBook& address_book;
  const std::vector<Contact>& contacts;
  RecordGatherer& gatherer;
  bool is_by_deputy = false;           // Its caretaker has weighed the hosts' word already.
  bool knows_of_further_host = false;  // The folder lists a member under a number that the ledger has not reached.
};

// A new run needs the folder for the freed records, but does not go on from its later ones.
struct ArchiveIsAhead : std::runtime_error {
  ArchiveIsAhead(const std::string& conflict, uint32_t last_freed_epoch)
      : std::runtime_error(conflict), last_freed_epoch(last_freed_epoch) {}

  uint32_t last_freed_epoch;
};

// The history that prevails, if the run is to go on from another all the same.
std::optional<BrokenHistory> history_to_pass_over(const Remains& remains);

// If no clerk's vote is left: the last epoch's newest ledger in their logs and lost votes, or in the results folder.
std::optional<History> recall_clerks_history(const Remains& remains);

// What to found the run on, unless it goes on from the hosts' own ledgers. It adds warnings to the summary, and takes
// back its claim of two copies if the hosts lack what was saved. Throws CannotResume or ArchiveIsAhead.
std::optional<History> choose_seed(const Remains& remains, const std::optional<History>& recalled, bool as_new_run,
                                   Summary& summary);

}  // namespace simclock::cluster
