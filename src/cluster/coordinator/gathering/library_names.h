#pragma once

// Each run sends its guests the loader's cache as it is then, so in two runs a library's name may mean two files,
// neither of which has changed.

#include <string_view>

#include "cluster/coordinator/gathering/sighting_comparison.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {

// What each name means in that ld.so.cache, as OtherRuns takes it. Nothing if it is not in glibc's format.
Fingerprints library_names_in(std::string_view cache);

// Also holds the runs to one meaning of each library's name that their guests look up.
OtherRuns with_library_names(const OtherRuns& others, const Setup& setup);

}  // namespace simclock::cluster
