#pragma once

#include <set>

#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

// Puts another image under all that a guest has made, written, moved or removed. What is in `staying` keeps all that it
// has. It must come just after a power loss.
void swap_image(StoredDirectory& root, const HostPath& image, const std::set<const Node*>& staying);

}  // namespace simclock::kernel
