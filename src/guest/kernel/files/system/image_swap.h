#pragma once

#include <set>

#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

// Puts another image under all that a guest has made, changed or removed, as if an overlay got another lower layer.
// What is in `staying` keeps all that it has. No process may be left.
void swap_image(StoredDirectory& root, const HostPath& image, const std::set<const Node*>& staying);

}  // namespace simclock::kernel
