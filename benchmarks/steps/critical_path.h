#pragma once

// The chain of work and messages that a run's end really waited for. It is followed backwards: from a worker that waits
// to whoever ended that wait. So its parts add up to the wall time.

#include <map>
#include <vector>

#include "run_log.h"

namespace simclock::steps {

struct CriticalPath {
  std::vector<TimeByCause> by_slice;
  std::map<uint32_t, TimeByCause> by_host;  // A message counts for its sender.
  size_t messages = 0;
};

CriticalPath find_critical_path(const RunLog& log, const Slices& slices);

}  // namespace simclock::steps
