#pragma once

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// The `set` of an event that names a guest. `is_temporary` if the event has a `for`.
SettingsChange read_settings_change(const Field& set, bool is_temporary);

// Checks the change of a `set` event against the guest and its events so far, and notes how fast its access link may
// get. Throws InputError.
void admit_change(const GuestEvent& event, const Scenario& scenario, Guest& guest, bool is_left_to_chance);

}  // namespace simclock::scenario
