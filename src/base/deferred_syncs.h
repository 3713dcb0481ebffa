#pragma once

#include <cstdlib>

#include "base/time.h"

namespace simclock {

// In nanoseconds of the WallClock.
inline constexpr const char* kSyncsDeferredUntil = "SIMCLOCK_SYNCS_DEFERRED_UNTIL";

// Set it while writing a file that is not the run's own.
inline thread_local bool insists_on_syncs = false;

// Whether the command that started this process will sync its files for it, or else throw them away. That gains some
// 230 syncs for each short run. It is off because a power loss may then leave results that look whole and are not. A
// study turns it on for runs with one host, and `shrink` does. See journal/cheap-branches.md.
inline bool are_syncs_deferred() {
  static const char* const until = std::getenv(kSyncsDeferredUntil);
  return until != nullptr && !insists_on_syncs &&
         WallClock::now().time_since_epoch() < Duration{std::strtoll(until, nullptr, 10)};
}

}  // namespace simclock
