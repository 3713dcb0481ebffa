#pragma once

#include <vector>

#include "scenario/document/field.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

std::vector<Metric> read_metrics(const std::vector<Field>& entries, const GuestList& guest_list);

}  // namespace simclock::scenario
