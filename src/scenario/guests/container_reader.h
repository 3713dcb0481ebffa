#pragma once

#include <span>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// A guest's `container`.
void read_container(const Field& field, Guest& guest);

// For Network::container_networks.
std::vector<std::vector<uint32_t>> number_container_networks(std::span<const Guest> guests);

}  // namespace simclock::scenario
