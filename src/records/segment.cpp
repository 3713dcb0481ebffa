#include "records/segment.h"

#include "records/format/segment_directory.h"

namespace simclock::records {

SegmentSummary check_segment(ByteView file) {
  SegmentFile segment(file);
  const SegmentHeader& header = segment.header();
  return {header.from, header.until, read_directory(segment).unresolved, header.sequence};
}

}  // namespace simclock::records
