#pragma once

// A segment is what one worker recorded over a stretch of virtual time: one compressed, checksummed, versioned file.
// It holds blocks. A block is one stream of one guest over one interval, so the same blocks come out wherever the guest
// ran and however often it is repeated.

#include <cstdint>
#include <map>

#include "base/bytes.h"
#include "base/fields.h"
#include "base/time.h"
#include "records/format/damaged_records.h"
#include "records/format/interval.h"

namespace simclock::records {

struct SegmentSummary {
  // It holds everything that its guests recorded in [from, until). A worker's segments follow on without a gap, and its
  // last has `until` kNever. When much is recorded in one interval, segments with from == until carry part of it early.
  Instant from;
  Instant until;
  // For each interval by number: packets sent in it that this segment records the sending of, less those that it
  // records the fate of. Once every worker has passed an interval and these sum to zero, all its fates are known.
  std::map<int64_t, int64_t> unresolved;
  uint64_t sequence = 0;  // Its place among its worker's segments, from 0.
  SIMCLOCK_FIELDS(from, until, unresolved, sequence)
};

struct Segment {
  SegmentSummary summary;  // Also inside `file`.
  Bytes file;
  SIMCLOCK_FIELDS(summary, file)
};

// Where a tape has come to.
class TapeEnd {
 public:
  // Makes the segment the tape's next, whichever place it had on another.
  void join(Segment& segment);

 private:
  uint64_t segments_ = 0;
  uint64_t last_checksum_ = 0;
};

// Checks a segment file's version, length and checksum. Throws DamagedRecords.
SegmentSummary check_segment(ByteView file);

}  // namespace simclock::records
