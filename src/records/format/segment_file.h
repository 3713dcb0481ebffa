#pragma once

// The container: a header, then compressed columns. docs/records.md has the layout.

#include <array>
#include <cstdint>
#include <memory>

#include "records/format/columns.h"
#include "records/format/interval.h"

struct ZSTD_CCtx_s;

namespace simclock::records {

inline constexpr uint32_t kFormatVersion = 1;
// Segments of version 2 may end a file by reference. From this one on, they also have packets' turns and samples'
// shifts, and count the packets that paused guests keep.
inline constexpr uint32_t kVersionWithTurns = 3;
// The layout is the same, but the digest covers the kept packets that are lost. Older runs keep the digests they had.
inline constexpr uint32_t kVersionWithLossesInDigest = 4;
// The digest covers which packets never reached their guest, however and whenever that came to be known.
inline constexpr uint32_t kVersionWithFinalFates = 5;
inline constexpr uint32_t kVersionWithUsage = 6;
// The digest covers received packets in any order, and in whatever interval they were recorded.
inline constexpr uint32_t kVersionWithPacketSums = 7;
// The layout is the same, but events reach packets that are under way, and there is the fate `sender_off`.
inline constexpr uint32_t kVersionWithHeldPackets = 8;
// A drop has an instant, so that one after the end is not shown. An older one counts as of the sending.
inline constexpr uint32_t kVersionWithTimedDrops = 9;
// A guest with several disks has a sample of usage for each.
inline constexpr uint32_t kVersionWithDisks = 10;
// A port's sample has its longest wait, and the contents of guests' files stay on the hosts.
inline constexpr uint32_t kVersionWithPeakWaits = 11;
// A file that a guest has left has a number, by which the hosts' catalogs know it.
inline constexpr uint32_t kVersionWithFileNumbers = 12;
inline constexpr uint32_t kSegmentVersion = kVersionWithFileNumbers;
// The layout is the same, but the segment is *abridged*: it repeats what an earlier epoch has saved, and has only the
// hashes of its guests' records. No other segment has this version.
inline constexpr uint32_t kAbridgedVersion = 13;

struct SegmentHeader {
  static constexpr std::array<char, 8> kMagic = {'S', 'I', 'M', 'C', 'L', 'O', 'C', 'K'};

  std::array<char, 8> magic = kMagic;
  uint64_t checksum = 0;  // Of all that follows it.
  uint32_t version = kSegmentVersion;
  uint32_t fresh = 0;  // 1 if its packets can be decoded without earlier segments.
  uint64_t size = 0;   // Of the whole file.
  uint64_t sequence = 0;
  uint64_t previous_checksum = 0;
  Instant from;
  Instant until;
  int64_t first_interval = kNoInterval;  // The first that it closes.
  int64_t lag = 0;                       // The most intervals from the sending of a packet to its record here.
};
static_assert(sizeof(SegmentHeader) == 80);

// Checks only what the header alone can show.
SegmentHeader read_header(ByteView start_of_file);

// Puts the header at the start of the file, with its size and checksum filled in.
void seal(MutableByteView file, SegmentHeader& header);

class SegmentPacker {
 public:
  SegmentPacker();

  // Fills in the header's size and checksum.
  Bytes pack(SegmentHeader& header, const ColumnWriters& columns);

 private:
  void append_compressed(Bytes& file, ByteView column);

  std::shared_ptr<ZSTD_CCtx_s> compressor_;
};

// A view of a segment file whose checksum is right.
class SegmentFile {
 public:
  explicit SegmentFile(ByteView file);

  [[nodiscard]] const SegmentHeader& header() const { return header_; }
  [[nodiscard]] size_t stored_size(Column column) const { return columns_[column].stored.size(); }
  // The reader is good for as long as this object and the file are.
  ColumnReader unpack(Column column);

 private:
  struct StoredColumn {
    ByteView stored;
    size_t size = 0;
    Bytes unpacked;
  };

  SegmentHeader header_;
  std::array<StoredColumn, kColumnCount> columns_;
};

}  // namespace simclock::records
