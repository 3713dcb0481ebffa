#pragma once

// A mapping shows at once whatever happens to its file on the host, so guests map a sealed copy in memory instead.
// The workers of a host share one copy of each file, which they find through notes in the scratch folder.

#include <cstdint>
#include <functional>

namespace simclock::kernel {

// A descriptor for the copy that has this checksum. If there is none, `fill` writes it.
int open_mapped_copy(uint64_t checksum, const std::function<void(int descriptor)>& fill);

}  // namespace simclock::kernel
