#pragma once

#include <filesystem>
#include <functional>

#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Returns the files of which the folder now has a sound and synced copy. It writes only what `own`, this host's ledger
// of an ended run, names in the same way, so it replaces nothing of another history. One call at a time may work in a
// folder. `on_progress` may throw.
SoundCopies mend_copies(const MendCall& call, const std::filesystem::path& folder, const Ledger& own,
                        const AddressBook& hosts, const std::function<void()>& on_progress);

}  // namespace simclock::cluster
