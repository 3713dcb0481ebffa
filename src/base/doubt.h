#pragma once

#include <cstdlib>

namespace simclock {

// For tests. A checkpoint then also hashes the pages and blocks that it takes for unchanged, and one that has changed
// ends the run. It is off because it costs 0.1 to 0.3 s for each GB; set it to look for a wrong restore. See
// journal/decisions/cluster/cheaper-checkpoints.md.
inline bool doubts_unchanged_pages() {
  static const bool doubts = std::getenv("SIMCLOCK_DOUBT_PAGES") != nullptr;
  return doubts;
}

}  // namespace simclock
