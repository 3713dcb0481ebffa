#pragma once

#include <cstdlib>

namespace simclock {

inline constexpr const char* kThrowawayRun = "SIMCLOCK_THROWAWAY_RUN";

// Whether the command that started this process will throw its files away, so that it need sync none. That gains some
// 230 syncs for each short run. It is off because a power loss may then leave results that look whole and are not.
// Only `shrink` turns it on, for its trials. See journal/decisions/study/cheap-branches.md.
inline bool is_throwaway_run() {
  static const bool is_set = std::getenv(kThrowawayRun) != nullptr;
  return is_set;
}

}  // namespace simclock
