#pragma once

#include <vector>

#include "scenario/document/field.h"
#include "scenario/events/cue_reader.h"
#include "scenario/events/renewal_reader.h"
#include "scenario/guests/guest_list.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

// Reads a scenario's `events` into its guests and network. `seed` decides whatever they leave to chance.
// Gives them as they were drawn, if YAML can hold their text.
std::optional<std::string> read_events(const std::vector<Field>& events, uint64_t seed, GuestList& guest_list,
                                       Topology& topology, CueReader& cues, RenewalReader& renewals,
                                       Scenario& scenario);

}  // namespace simclock::scenario
