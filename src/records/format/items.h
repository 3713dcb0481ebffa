#pragma once

// The records other than packets. Each is coded against the one before it in the same segment, and against no more.

#include <cstdint>
#include <optional>
#include <string_view>

#include "guest/guest.h"
#include "records/format/columns.h"

namespace simclock::records {

// `local` is a position in the segment's list of guests.
struct Output {
  uint32_t local = 0;
  guest::OutputStream stream = guest::OutputStream::kStdout;
  Instant at;
  ByteView text;
};

struct Grant {
  uint32_t local = 0;
  Instant horizon;
  Instant latest_read;
};

// What one port did since its last sample. Only ports that were busy, queued or dropped are sampled in every interval,
// and the others at the end. Ports move between workers, so these are not in the digest.
struct PortSample {
  uint32_t port = 0;
  uint32_t packets = 0;
  uint32_t drops = 0;
  uint32_t peak_queue_bytes = 0;
  uint64_t bytes = 0;
  int64_t shift = 0;             // From the interval in which it is recorded to that which it is of.
  int64_t intervals_waited = 0;  // Its packets joined the queue so many before that.
  // If not negative, it is of one packet alone, which was dropped this long into the interval.
  Duration drop_time{-1};
  Duration peak_wait{};  // The longest that any of its packets had been in the queue.
};

// What one guest used in an interval, with its levels at the end.
struct UsageSample {
  uint32_t local = 0;
  guest::Usage::Figures figures{};
  // A guest with several disks also has a sample for each, with only that disk's figures.
  std::optional<uint8_t> disk;
};

// A step in the list of what a guest left. Only releases up to 0.14.0 wrote kAsEarlier and kAsSent, or a regular file's
// kContents.
struct FileStep {
  enum class Kind : uint8_t { kBegin, kContents, kEnd, kAsEarlier, kAsSent, kOnHosts };
  uint32_t local = 0;
  Kind kind = Kind::kBegin;
  uint64_t number = 0;  // The mode, the offset or the size.
  ByteView bytes;       // The path, the contents, or a FileReference.
};

// A file of the scenario has no number, and nor has any before kVersionWithFileNumbers.
struct [[gnu::packed]] FileReference {
  static constexpr size_t kBytesWithoutNumber = 2 * sizeof(uint64_t);

  uint64_t low = 0;  // Of its ContentId.
  uint64_t high = 0;
  uint32_t number = 0;  // Among its guest's files, from 1.
};

// Use a new one for each segment.
class ItemCoder {
 public:
  void write(const Output& output, ColumnWriters& columns);
  void write(const Grant& grant, ColumnWriters& columns);
  void write(const PortSample& sample, ColumnWriters& columns);
  void write(const UsageSample& sample, ColumnWriters& columns);
  static void write(const FileStep& step, ColumnWriters& columns);

  Output read_output(size_t guests, ColumnReaders& columns);
  Grant read_grant(size_t guests, ColumnReaders& columns);
  PortSample read_port_sample(uint32_t version, ColumnReaders& columns);
  UsageSample read_usage(size_t guests, ColumnReaders& columns);
  static FileStep read_file_step(size_t guests, ColumnReaders& columns);

 private:
  Instant last_output_;
  Instant last_horizon_;
  uint32_t last_port_ = 0;
  uint32_t last_user_ = 0;
};

}  // namespace simclock::records
