#pragma once

#include "cluster/coordinator/host_folders.h"
#include "cluster/coordinator/sent_sources.h"
#include "records/store/file_unpacker.h"

namespace simclock::cluster {

// Brings the contents of guests' final files from those hosts, which it first calls when it needs one. It goes by what
// the hosts have, and not by a ledger, since it checks each file against its id. `sent` may be null, and must outlive
// it.
records::CopyFile fetch_from(const AddressBook& address_book, const std::filesystem::path& results, const Hosts& hosts,
                             const SentSources* sent);

}  // namespace simclock::cluster
