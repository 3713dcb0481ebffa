#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "records/format/items.h"
#include "records/format/packet_decoder.h"
#include "records/store/shares.h"

namespace simclock::records {

// What to decode, beyond the blocks' counts and hashes.
struct ToDecode {
  bool packets = false;
  bool packet_bytes = false;
  bool outputs = false;
  bool grants = false;
  bool ports = false;
  bool usage = false;
};

// Takes a tape's records. An interval's blocks come after its other records. Views are good only during the call.
class RecordVisitor {
 public:
  virtual ~RecordVisitor() = default;
  virtual void packets(GuestId /*destination*/, int64_t /*interval*/, std::span<const TracedPacket> /*packets*/) {}
  virtual void output(GuestId /*guest*/, int64_t /*interval*/, const Output& /*output*/) {}
  // From the guest's init. It comes with the output.
  virtual void note(GuestId /*guest*/, Instant /*at*/, std::string_view /*text*/) {}
  virtual void grant(GuestId /*guest*/, const Grant& /*grant*/) {}
  virtual void port(int64_t /*interval*/, const PortSample& /*sample*/) {}
  virtual void usage(GuestId /*guest*/, int64_t /*interval*/, const guest::Usage::Figures& /*figures*/) {}
  // Only for guests with several disks.
  virtual void disk_usage(GuestId /*guest*/, size_t /*disk*/, const guest::Usage::Figures& /*figures*/) {}
  virtual void block(GuestId /*guest*/, int64_t /*interval*/, const Block& /*block*/) {}
};

// Streams one tape's share of the records, holding one segment at a time. Throws DamagedRecords, naming the tape.
class TapeReader {
 public:
  TapeReader(std::filesystem::path path, size_t guests_in_run, ToDecode wanted);

  // Call it before reading, and again when the tape has grown.
  void extend(const TapeInfo& info, const Share& share);
  [[nodiscard]] const TapeInfo& info() const { return info_; }
  [[nodiscard]] const Share& share() const { return share_; }

  // Before the first read: skips what can be skipped of the time before `interval`.
  void seek(int64_t interval);
  // Of the first segment that has not been read to its end. Unless packets are decoded, another reader can start there.
  [[nodiscard]] uint64_t offset() const { return next_offset_ - (segment_ ? segment_->bytes.size() : 0); }
  void start_at(uint64_t offset) { next_offset_ = offset; }

  // The next interval that has records; kNoInterval if there is none.
  int64_t next_interval();
  // Reads up to interval `end`, and shows the records from interval `first` on.
  void read(int64_t first, int64_t end, RecordVisitor& visitor);

 private:
  struct OpenSegment {
    Bytes bytes;
    std::optional<SegmentFile> file;
    SegmentDirectory directory;
    ColumnReaders columns;
    ItemCoder items;
    size_t next_section = 0;
  };

  template <class Action>
  auto naming_the_tape(Action action);
  int64_t find_next_interval();
  void open_next_segment();
  [[nodiscard]] int64_t interval_of_open_section() const;
  void read_section(int64_t interval, bool shown, RecordVisitor& visitor);

  std::filesystem::path path_;
  size_t guests_in_run_;
  ToDecode wanted_;
  TapeInfo info_;
  Share share_;

  uint64_t next_offset_ = 0;
  std::optional<SegmentHeader> last_header_;
  std::unique_ptr<OpenSegment> segment_;
  std::unique_ptr<PacketDecoder> packets_;
};

}  // namespace simclock::records
