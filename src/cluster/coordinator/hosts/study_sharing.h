#pragma once

#include <filesystem>

#include "cluster/store/setup.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Each run of a study has local agents of its own. If `results` is such a run's, this gives each of its hosts the large
// files that the same host has in another run, so that they are held once for the study.
void share_sent_files_in_study(const std::filesystem::path& results, const Setup& setup,
                               const AddressBook& address_book);

}  // namespace simclock::cluster
