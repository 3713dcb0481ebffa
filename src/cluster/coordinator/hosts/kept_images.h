#pragma once

#include <filesystem>

#include "cluster/store/setup.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// A local host lasts for one run, so the cache keeps its copy of each image for the host of that number in the next.
// This links those copies into `results`, and first makes any that is missing. Hosts never share one, so damage to a
// copy reaches one host, as on a cluster. The second host's is the cache's own file.
void link_kept_images(const std::filesystem::path& results, const Setup& setup, const AddressBook& address_book);

}  // namespace simclock::cluster
