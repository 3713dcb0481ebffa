#pragma once

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// Changes those of the disk's settings that the field gives.
void read_disk(const Field& field, Disk& disk);

}  // namespace simclock::scenario
