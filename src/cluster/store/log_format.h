#pragma once

// A log is a sequence of frames, each a LogFrame and then one worker's segment file, or what its guests have been
// told about the host's files. That comes before the first segment that it affects. Some frames hold a ledger instead.

#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "guest/sightings.h"

namespace simclock::cluster {

// In place of a worker's number.
inline constexpr uint32_t kLedgerFrame = ~uint32_t{2};
inline constexpr uint32_t kSightingsFrame = ~uint32_t{1};
inline constexpr uint32_t kUndatedSightingsFrame = ~uint32_t{0};  // Of formats before the fourth.

// Before the fifth format, a frame's check did not say which log it is of.
enum class FrameAge : uint8_t { kAny, kPresent };

struct LogFrame {
  uint64_t length = 0;  // Of the segment.
  uint32_t worker = 0;
  // The low half of hash64 of the 12 bytes above, seeded with hash64 of the log's name, so that another log's frames
  // count as damage. The segment has its own checksum and version.
  uint32_t check = 0;

  static LogFrame of(std::string_view log, uint32_t worker, uint64_t length);
  // Nothing if those are too few bytes.
  static std::optional<LogFrame> from(ByteView bytes);
  [[nodiscard]] bool is_of(std::string_view log, FrameAge age) const;
  [[nodiscard]] bool has_segment() const { return worker < kLedgerFrame; }
  [[nodiscard]] bool has_sightings() const { return worker > kLedgerFrame; }
};

struct LoggedSightings {
  uint32_t host = 0;
  std::vector<guest::Sighting> sightings;
  Instant interval;  // Nothing that was recorded before it depends on them.
  SIMCLOCK_FIELDS(host, sightings, SinceFormat(4, interval))
};

Bytes encode_sightings(const LoggedSightings& logged);
// Throws records::DamagedRecords.
LoggedSightings decode_sightings(uint32_t kind, ByteView bytes);

// Cuts a log into its frames, as its bytes arrive.
class LogParser {
 public:
  using OnFrame = std::function<void(const LogFrame&, ByteView contents)>;

  // `offset` is where a frame begins.
  LogParser(std::string log, FrameAge age, uint64_t offset = 0) : log_(std::move(log)), age_(age), offset_(offset) {}

  // Throws records::DamagedRecords.
  void feed(ByteView bytes, const OnFrame& on_frame);
  // Of the frame that is being handed over, or else of the next.
  [[nodiscard]] uint64_t offset() const { return offset_; }

  // Forgets any part of a frame, and returns the offset of the first frame that has not been taken.
  uint64_t rewind();

 private:
  std::string log_;
  FrameAge age_;
  uint64_t offset_;
  Bytes pending_;
};

}  // namespace simclock::cluster
