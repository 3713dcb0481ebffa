#pragma once

#include "cluster/coordinator/hosts/host_folders.h"
#include "cluster/coordinator/hosts/sent_sources.h"
#include "records/store/file_unpacker.h"

namespace simclock::cluster {

enum class IfHostsAreSilent : uint8_t {
  kDoWithout,  // Only the files that may be on them are missing.
  kFail,       // With std::system_error, so that the run does not end without those.
};

// Brings the contents of guests' final files from those hosts, which it first calls when it needs one. It goes by what
// the hosts have, and not by a ledger, since it checks each file against its id. `sent` may be null, and must outlive
// it.
records::FileSupply fetch_from(const AddressBook& address_book, const std::filesystem::path& results,
                               const Hosts& hosts, const SentSources* sent,
                               IfHostsAreSilent if_silent = IfHostsAreSilent::kDoWithout);

}  // namespace simclock::cluster
