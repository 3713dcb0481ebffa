#pragma once

// A segment is what one worker recorded over a stretch of virtual time: one compressed, checksummed, versioned file.
// It holds blocks. A block is one stream of one guest over one interval, so the same blocks come out wherever the guest
// ran and however often it is repeated.

#include <cstdint>
#include <map>

#include "base/bytes.h"
#include "base/fields.h"
#include "base/time.h"

namespace simclock::records {

// Blocks, segments and checkpoints all begin on a multiple of this.
inline constexpr Duration kInterval = 100ms;

struct SegmentSummary {
  // It holds everything that its guests recorded in [from, until). A worker's segments follow on without a gap, and its
  // last has `until` kNever. When much is recorded in one interval, segments with from == until carry part of it early.
  Instant from;
  Instant until;
  // For each interval by number: packets sent in it that this segment records the sending of, less those that it
  // records the fate of. Once every worker has passed an interval and these sum to zero, all its fates are known.
  std::map<int64_t, int64_t> unresolved;
  SIMCLOCK_FIELDS(from, until, unresolved)
};

struct Segment {
  SegmentSummary summary;  // Also inside `file`.
  Bytes file;
  SIMCLOCK_FIELDS(summary, file)
};

}  // namespace simclock::records
