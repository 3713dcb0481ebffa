#pragma once

#include <vector>

#include "scenario/document/field.h"
#include "scenario/guests/roster.h"

namespace simclock::scenario {

std::vector<Metric> read_metrics(const std::vector<Field>& entries, const Roster& roster);

}  // namespace simclock::scenario
