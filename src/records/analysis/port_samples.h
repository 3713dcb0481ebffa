#pragma once

#include <functional>
#include <span>

#include "records/analysis/saved_run.h"

namespace simclock::records {

// Calls `take` for each of the filter's intervals that has samples, in order, with one for each port, sorted.
void for_each_port_sample_batch(const SavedRun& run, const Filter& filter,
                                const std::function<void(int64_t interval, std::span<const PortSample>)>& take);

}  // namespace simclock::records
