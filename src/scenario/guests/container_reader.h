#pragma once

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// A guest's `container`.
void read_container(const Field& field, Guest& guest);

}  // namespace simclock::scenario
