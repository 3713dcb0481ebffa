#pragma once

#include <optional>
#include <string>

#include "cluster/coordinator/hosts/contact.h"
#include "cluster/protocol/copy_count.h"

// What hosts have of a run while no epoch is under way.
namespace simclock::cluster {

// One that cannot read its vote, or all of its folder, may still have the last copy of a log.
Hosts answering_hosts(const std::vector<Contact>& contacts);

struct CopySurvey {
  CopyCount count;
  std::optional<std::string> shortage;  // Names a file of which fewer than two have a sound copy.
  std::optional<std::string> repairs;   // Tells of the copies that were made again.
};

// Has the hosts read all that the ledger's results rest on. A copy on a silent member does not count. Nothing is
// known if a member is silent while the run goes on. With `repairs`, an ended run first gets back what copies it can.
std::optional<CopySurvey> survey_copies(const Ledger& ledger, const Setup& setup, const AddressBook& address_book,
                                        const std::vector<Contact>& contacts, bool repairs = false);

// Has each host that lacks it keep the proof that the ledger is saved, so that the claim outlasts the host that gave
// it, and so that no host takes it back when it goes on alone.
// Returns false if that claim still rests on a single host.
bool spread_proof(const Ledger& saved, const AddressBook& address_book, const std::vector<Contact>& contacts);

// What to make of a host that lists a copy, and then stalls or is lost as it reads that.
enum class UnreadCopy : uint8_t { kIsLost, kMayBeWhole };

// Whether any of them can give the whole log, mended if need be.
bool any_host_gives(const StoredFile& log, const AddressBook& address_book, const std::vector<Contact>& contacts,
                    UnreadCopy unread = UnreadCopy::kIsLost);

}  // namespace simclock::cluster
