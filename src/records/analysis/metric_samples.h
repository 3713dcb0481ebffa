#pragma once

// The single numbers that metrics take from output, each with its time.

#include <functional>

#include "records/analysis/metrics.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

struct Sample {
  size_t metric = 0;  // Its place among those that were given.
  Instant at;
  GuestId guest = 0;
  long double value = 0;  // 1 for a count, and NaN for what is no number.
};

// In time order. Metrics of files and commands have none.
void for_each_sample(const SavedRun& run, const std::vector<scenario::Metric>& metrics,
                     const std::function<void(const Sample&)>& take);

// `trace --format metrics`, of those in `run.scenario`.
void write_metrics_csv(const SavedRun& run, const Filter& filter, ByteSink& out);

}  // namespace simclock::records
