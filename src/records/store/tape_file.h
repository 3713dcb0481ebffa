#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "records/format/segment_file.h"

namespace simclock::records {

// Finds segments in a tape. A run can have more tapes than a process has descriptors, so hold one only briefly.
class TapeFile {
 public:
  explicit TapeFile(const std::filesystem::path& path);

  // Neither checks a checksum. Both throw DamagedRecords if the file ends too soon.
  [[nodiscard]] SegmentHeader header_at(uint64_t offset) const;
  void read_segment(uint64_t offset, Bytes& segment) const;
  // Of the segments in the tape's first `bytes`, reads those that close an interval between `from` and `until`.
  // It looks at none before `offset`.
  void read_between(Instant from, Instant until, uint64_t bytes, const std::function<void(ByteView)>& on_segment,
                    uint64_t offset = 0) const;

 private:
  void read(uint64_t offset, MutableByteView bytes) const;

  FileDescriptor file_;
  uint64_t size_;
};

// Throws DamagedRecords unless `next` is the segment that comes after `previous`.
void require_succession(const SegmentHeader& previous, const SegmentHeader& next);

}  // namespace simclock::records
