#pragma once

#include <optional>

#include "cluster/coordinator/gathering/record_gatherer.h"
#include "cluster/coordinator/hosts/contact.h"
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

// If no clerk's vote is left: the last epoch's newest ledger in their logs and lost votes, or in the results folder.
std::optional<History> recall_clerks_history(const Remains& remains);

// What to found the run on, unless it goes on from the hosts' own ledgers. It adds warnings to the summary, and takes
// back its claim of two copies if the hosts lack what was saved. Throws CannotResume.
std::optional<History> choose_seed(const Remains& remains, const std::optional<History>& recalled, bool as_new_run,
                                   Summary& summary);

}  // namespace simclock::cluster
