#pragma once

// After a recovery, tapes of several epochs cover the same time. Each gets a share, so that every record is read once.

#include <cstdint>
#include <map>
#include <vector>

#include "records/store/manifest.h"

namespace simclock::records {

struct Share {
  // For each of the tape's guests: the first interval that no earlier tape covers. kNoInterval if there is none, or if
  // a gap comes before this tape.
  std::vector<int64_t> first_intervals;
  // For all of them: where a later epoch takes over.
  int64_t end_interval = kNoInterval;
  // Ports have no fixed owner, so all of an interval's samples come from one epoch.
  int64_t first_port_interval = 0;
  int64_t end_port_interval = 0;
};

struct Shares {
  std::map<TapeId, Share> tapes;
  std::vector<Instant> covered_until;  // For each guest, from the start and without a gap.
};

Shares share_out(const RecordsManifest& manifest, size_t guests);

}  // namespace simclock::records
