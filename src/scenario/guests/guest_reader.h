#pragma once

#include "scenario/document/field.h"
#include "scenario/events/cue_reader.h"
#include "scenario/guests/bundle.h"
#include "scenario/guests/guest_list.h"
#include "scenario/network/topology.h"
#include "scenario/profile_file.h"

namespace simclock::scenario {

// Defines GROUP.count for each group in `guests`.
void define_group_counts(const Field& guests, Scope& scope);

// Reads a scenario's `guests` into `guest_list`.
void read_guests(const Field& guests, const Topology& topology, const LinkPatch& link_defaults, Bundle& bundle,
                 ProfileFiles& profiles, uint64_t seed, int64_t epoch_seconds, Programs& programs, CueReader& cues,
                 GuestList& guest_list);

}  // namespace simclock::scenario
