#pragma once

#include <optional>
#include <vector>

#include "cluster/coordinator/hosts/contact.h"
#include "cluster/results/documents.h"

namespace simclock::cluster {

inline constexpr const char* kNotTheSummarysLogs =
    "the hosts have no vote of the run, and their logs do not give its summary's digest";

// For when no vote is left, and the logs are from before 0.4.0 and so hold no ledger. This one names all that is sound
// of the hosts' logs, and goes as far as the summary says was saved. The logs may have records that were abandoned, so
// the digest must be checked. Without one it goes to kNever, which means as far as the logs are whole; and only for a
// run that repeats, where epochs that disagree fail the reading. Nothing if there are no logs, or of rival epochs.
std::optional<Ledger> ledger_from_summary(const Summary& summary, const Setup& setup,
                                          const std::vector<Contact>& contacts, const AddressBook& address_book);

// Once that ledger's records are gathered. Throws std::runtime_error if they are not those of `before`.
void keep_what_only_the_summary_knew(Summary& summary, const Summary& before);

}  // namespace simclock::cluster
