#pragma once

namespace simclock::cluster {

// In a results folder's records/: a copy of the hosts' setup.
inline constexpr const char* kKeptSetupFile = "scenario";
inline constexpr const char* kUnfinishedKeptSetupFile = "scenario.partial";

}  // namespace simclock::cluster
