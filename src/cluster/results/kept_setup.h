#pragma once

namespace simclock::cluster {

// In a results folder's records/: a copy of the hosts' setup.
inline constexpr const char* kKeptSetupFile = "replay";
inline constexpr const char* kUnfinishedKeptSetupFile = "replay.partial";

}  // namespace simclock::cluster
