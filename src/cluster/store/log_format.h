#pragma once

// A log is a sequence of frames, each a LogFrame and then one worker's segment file, or what its guests have been
// told about the host's files. That comes before the first segment that it affects. Some frames hold a ledger instead.

#include <functional>

#include "base/bytes.h"
#include "base/time.h"
#include "guest/sightings.h"

namespace simclock::cluster {

struct LogFrame {
  uint64_t length = 0;  // Of the segment.
  uint32_t worker = 0;
  uint32_t check = 0;  // The low half of hash64 of the 12 bytes above. The segment has its own checksum and version.

  static LogFrame of(uint32_t worker, uint64_t length);
  [[nodiscard]] bool is_sound() const { return check == of(worker, length).check; }
};

// In place of a worker's number.
inline constexpr uint32_t kLedgerFrame = ~uint32_t{2};
inline constexpr uint32_t kSightingsFrame = ~uint32_t{1};
inline constexpr uint32_t kUndatedSightingsFrame = ~uint32_t{0};  // Of formats before the fourth.

struct LoggedSightings {
  uint32_t host = 0;
  std::vector<guest::Sighting> sightings;
  Instant interval;  // Nothing that was recorded before it depends on them.
  SIMCLOCK_FIELDS(host, sightings, SinceFormat(4, interval))
};

Bytes encode_sightings(const LoggedSightings& logged);
// Throws records::DamagedRecords.
LoggedSightings decode_sightings(uint32_t kind, ByteView bytes);

// Cuts a log into its segments, as its bytes arrive. It passes over ledgers.
class LogParser {
 public:
  using OnSegment = std::function<void(uint32_t worker, ByteView segment)>;

  // `offset` is where a frame begins.
  explicit LogParser(uint64_t offset) : offset_(offset) {}

  // Throws records::DamagedRecords.
  void feed(ByteView bytes, const OnSegment& on_segment, const std::function<void(ByteView)>& on_ledger = {});

  // Forgets any part of a frame, and returns the offset of the first frame that has not been taken.
  uint64_t rewind();

 private:
  uint64_t offset_;
  Bytes pending_;
};

}  // namespace simclock::cluster
