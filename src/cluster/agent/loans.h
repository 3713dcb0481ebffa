#pragma once

#include <filesystem>

#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Puts the loan's files into a host's folder for a new run. `hosts` gives the key and the timeout. A file that no
// holder gives is left out, as if the host had lost it.
void take_loan(const Loan& loan, AddressBook hosts, const std::filesystem::path& run_folder);

}  // namespace simclock::cluster
