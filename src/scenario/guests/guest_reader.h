#pragma once

#include "scenario/document/field.h"
#include "scenario/guests/bundle.h"
#include "scenario/guests/roster.h"
#include "scenario/network/topology.h"
#include "scenario/profile_file.h"

namespace simclock::scenario {

// Defines GROUP.count for each group in `guests`.
void define_group_counts(const Field& guests, Scope& scope);

// Reads a scenario's `guests` into `roster`.
void read_guests(const Field& guests, const Topology& topology, const LinkPatch& link_defaults, Bundle& bundle,
                 ProfileFiles& profiles, uint64_t seed, Roster& roster);

}  // namespace simclock::scenario
