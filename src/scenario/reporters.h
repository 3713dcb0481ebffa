#pragma once

// Whom a check rests on. It follows from the scenario alone. See journal/decisions/verdict/declared-reporters.md.

#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

struct ProcessId {
  GuestId guest = 0;
  uint32_t process = 0;  // In Guest::processes.

  auto operator<=>(const ProcessId&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

struct Cast {
  std::vector<ProcessId> reporters;  // Each must be heard.
  std::vector<ProcessId> servers;    // Of every guest. Each must have come up, and must not be left failed.
};

Cast cast_of(const Check& check, const std::vector<Metric>& metrics, const std::vector<Guest>& guests);

}  // namespace simclock::scenario
