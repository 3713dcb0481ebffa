#pragma once

#include "scenario/profile.h"

namespace simclock::calibration {

// Times this machine's processor and kernel, in a few seconds. The cycle is that of its clock.
scenario::Profile measure_machine();

// Each sets its own prices, and may take out of them those that the ones above it have set.
void measure_processor(scenario::Profile& profile);
void measure_calls(scenario::Profile& profile);
void measure_network(scenario::Profile& profile);
void measure_buffering(scenario::Profile& profile);
void measure_threads(scenario::Profile& profile);
void measure_processes(scenario::Profile& profile);
void measure_core_wake(scenario::Profile& profile, int other_core);

}  // namespace simclock::calibration
