#pragma once

// A segment's table of contents. It has the counts and hashes, so digests and totals need nothing else.

#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "base/packet.h"
#include "records/format/segment_file.h"

namespace simclock::records {

// The streams that are in the digest. The numbers are part of the format.
enum class Stream : uint8_t { kPackets, kSends, kStdout, kStderr };
inline constexpr size_t kStreamCount = 4;
std::string_view name_of(Stream stream);

// One stream of one guest over one interval. An empty stream has no block.
struct Block {
  uint32_t local = 0;  // A position in SegmentDirectory::guests.
  Stream stream = Stream::kPackets;
  uint64_t count = 0;  // Packets, or bytes of output.
  uint64_t hash = 0;

  // The rest is for kPackets alone.
  uint64_t bytes_hash = 0;
  // For the digest. A packet is recorded as it joins its downlink, or only as it arrives if a cue or pick may decide
  // its fate. So the two hashes above differ between runs that have the same packets, and this does not.
  uint64_t packet_sum = 0;
  uint64_t dropped = 0;
  Duration least_lateness = kForever;
  Duration most_lateness = -kForever;
  // The delivery times that fall after the interval, or after the end of the run. They show which packets were in
  // flight at the end, even with no trace.
  std::vector<Instant> overhang;
  std::vector<Instant> late_drops;  // Likewise, of the dropped packets.
  // A packet that a paused guest's NIC keeps is recorded as delivered, though the guest may never get it. These are how
  // many more it keeps after the interval than before, and how many of them a kill has destroyed in it.
  int64_t more_kept = 0;
  uint64_t kept_and_lost = 0;
  // The sum of withheld_hash for those that it came to keep, less that for those that it handed to the guest.
  uint64_t withheld = 0;
  uint32_t version = kSegmentVersion;  // Its segment's.

  // The empty output that breaks off a line has a hash and no bytes.
  [[nodiscard]] bool is_empty() const {
    return count == 0 && hash == 0 && more_kept == 0 && kept_and_lost == 0 && withheld == 0;
  }

  // Of its records, in their order. Tally says what is in the digest.
  [[nodiscard]] uint64_t fingerprint(int64_t interval) const;
};

// How many records of each kind come next in the columns.
struct Section {
  // kNoInterval: the interval was still open, and is that of the tape's next section to have one.
  int64_t interval = kNoInterval;
  uint64_t packet_runs = 0;
  uint64_t outputs = 0;
  uint64_t grants = 0;
  uint64_t port_samples = 0;
  uint64_t file_steps = 0;
  uint64_t usages = 0;
  std::vector<Block> blocks;  // For the whole interval.
};

struct SegmentDirectory {
  std::vector<GuestId> guests;
  Instant run_end;  // As far as was known; exact once a segment has passed it.
  Duration window{};
  bool payloads = false;
  std::map<int64_t, int64_t> unresolved;
  std::vector<Section> sections;
  uint32_t version = kSegmentVersion;  // Its segment's.
};

void write_directory(const SegmentDirectory& directory, ColumnWriters& columns);
SegmentDirectory read_directory(SegmentFile& file);

}  // namespace simclock::records
