#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/time.h"

namespace simclock::records {

// How long one event held one guest. It is for people, and no result rests on it.
struct FaultSpan {
  std::string action;  // As in summary.json.
  std::string guest;   // Empty for a link.
  Instant from;
  Instant until;  // `from` for what takes no time, and kNever for what was never undone.
  std::string text;
  std::string settings;  // What a `set` changes, without the values.

  [[nodiscard]] bool holds_at(Instant at) const { return from <= at && at < until; }
  [[nodiscard]] bool is_fault() const { return action != "exec" && action != "reseed" && action != "renew"; }
};

// From the `events` of a summary, in time order. A partition has spans for all but its largest side.
std::vector<FaultSpan> fault_spans(const nlohmann::json& events);

// Those `events`, also of a run that is going on. Throws DamagedRecords.
nlohmann::json events_so_far(const std::filesystem::path& results);

}  // namespace simclock::records
