#pragma once

// Who takes a study's last runs. Hosts differ, so the first that comes free may end a run long after a faster one would
// have; and a few hosts that each have time for part of a run can do a whole one together.

#include <cstddef>
#include <span>
#include <vector>

namespace simclock::study {

// Of one lane, in any unit of time.
struct LaneOutlook {
  double free_in = 0;
  double run_takes = 1;  // With that lane alone.
};

// The free lanes that should start the next run together, for the study to end soonest. None if the waiting runs are
// better left for lanes that are still busy. `speedups` says how much faster a run is on one lane, on two, and so on.
std::vector<size_t> lanes_for_next_run(std::span<const LaneOutlook> lanes, size_t waiting,
                                       std::span<const double> speedups);

}  // namespace simclock::study
