#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// A scenario's `faults`, with every default resolved. It is the same for each `fault_seed`.
struct FaultPlan {
  enum class Kind : uint8_t {
    kCrash,
    kKill,
    kPause,
    kPartition,
    kHold,
    kLoss,
    kLatency,
    kSlowCpu,
    kSlowDisk,
    kStall,
    kReorder,
    kDuplicate,
    kClock,
    kDiskErrors,
  };
  struct Spell {
    Duration from{};
    Duration until{};
  };

  std::vector<GuestId> among;
  std::vector<GuestId> others;  // That a partition may cut those off from.
  std::set<Kind> kinds;
  bool is_aimed = true;
  size_t most_down = SIZE_MAX;
  // Faults begin and end within these, which are in order.
  std::vector<Spell> spells;
  // If there is one, they count from when its `after` is met, and not from the start.
  std::optional<GuestId> released;
};

// The scenario has its guests and its duration, and no events yet. `read_guests` gives those that a field names.
// If there are `stormy` spells, which test commands have, faults keep within those.
FaultPlan read_fault_plan(const Field& faults, const Scenario& scenario, const std::vector<FaultPlan::Spell>& stormy,
                          const std::function<std::vector<GuestId>(const Field&)>& read_guests);

}  // namespace simclock::scenario
