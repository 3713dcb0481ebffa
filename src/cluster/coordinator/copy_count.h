#pragma once

#include <optional>
#include <string>

#include "cluster/store/setup.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Has `hosts` read all that the ledger's results rest on, and names a file of which fewer than two have a sound copy.
// Nothing is known unless all the ledger's members answer.
std::optional<std::string> find_single_copy(const Ledger& ledger, const Setup& setup, const AddressBook& address_book,
                                            const Hosts& hosts);

}  // namespace simclock::cluster
