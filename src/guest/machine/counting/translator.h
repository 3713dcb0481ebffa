#pragma once

#include "guest/machine/counting/code_cache.h"
#include "guest/machine/counting/path.h"

namespace simclock::machine {

// Copies a path, for the cache's next free place. Each way out of the copy adds the weight so far to the count.
// The copy leaves the guest's registers, flags and memory, dead stack included, as the original would.
Translation translate(const Path& path, CodeCache& cache);

}  // namespace simclock::machine
