#pragma once

// A large file of the scenario, as a host keeps it: its bytes, zeros up to a whole block, and the sum of each block.

#include "base/content_id.h"
#include "guest/sightings.h"

namespace simclock::guest {

constexpr uint64_t blocks_in(const ContentId& id) { return (id.size + kSummedBytes - 1) / kSummedBytes; }
constexpr uint64_t sums_offset_in(const ContentId& id) { return blocks_in(id) * kSummedBytes; }
constexpr uint64_t kept_size_of(const ContentId& id) { return sums_offset_in(id) + blocks_in(id) * sizeof(uint64_t); }

// In a worker, whose agent has told it each such file under its path and under its id.
inline std::optional<std::string_view> path_of_sent(const ContentId& id) {
  return sightings::recall(Sighting::Kind::kSentAs, id.name());
}

}  // namespace simclock::guest
