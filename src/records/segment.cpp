#include "records/segment.h"

#include "records/format/segment_directory.h"

namespace simclock::records {

void TapeEnd::join(Segment& segment) {
  SegmentHeader header = read_header(segment.file);
  if (header.sequence != segments_ || header.previous_checksum != last_checksum_) {
    segment.summary.sequence = header.sequence = segments_;
    header.previous_checksum = last_checksum_;
    seal(segment.file, header);
  }
  ++segments_;
  last_checksum_ = header.checksum;
}

SegmentSummary check_segment(ByteView file) {
  SegmentFile segment(file);
  const SegmentHeader& header = segment.header();
  return {header.from, header.until, read_directory(segment).unresolved, header.sequence};
}

}  // namespace simclock::records
