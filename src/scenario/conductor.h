#pragma once

// A scenario with Antithesis's test commands has one more guest, its last, which chooses and starts them.

#include "scenario/scenario.h"

namespace simclock::scenario {

inline constexpr const char* kTestsFolder = "/opt/antithesis/test/v1";
// The start and the end of each spell with no faults, in nanoseconds and in order. The last lasts for ever.
inline constexpr const char* kQuietSpellsVariable = "SIMCLOCK_QUIET_SPELLS";

inline std::string path_of_tester() { return std::string(kBundleMount) + '/' + kBundledTester; }

// Null if the scenario has no test commands. Every program in every guest gets the variables of its environment.
inline const Process* conductor_of(const Scenario& scenario) {
  const std::vector<Process>& processes = scenario.guests.back().processes;
  return !processes.empty() && processes.front().program == path_of_tester() ? &processes.front() : nullptr;
}

// It is no part of the system under test, although it is at one of that system's routers.
inline bool is_conductor(const Scenario& scenario, GuestId guest) {
  return guest + 1 == scenario.guests.size() && conductor_of(scenario) != nullptr;
}

}  // namespace simclock::scenario
