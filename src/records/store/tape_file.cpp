#include "records/store/tape_file.h"

#include <fcntl.h>
#include <unistd.h>

namespace simclock::records {

TapeFile::TapeFile(const std::filesystem::path& path) {
  require(std::filesystem::exists(path), "the tape is missing");
  file_ = FileDescriptor::open(path, O_RDONLY);
  size_ = lseek(file_.get(), 0, SEEK_END);
}

void TapeFile::read(uint64_t offset, MutableByteView bytes) const {
  require(offset < size_, "the tape is cut short");
  file_.seek(offset);
  require(file_.read_fully(bytes) == bytes.size(), "the tape is cut short");
}

SegmentHeader TapeFile::header_at(uint64_t offset) const {
  SegmentHeader header;
  read(offset, mutable_bytes_of(header));
  require(read_header(bytes_of(header)).size <= size_ - offset, "the tape is cut short");
  return header;
}

void TapeFile::read_segment(uint64_t offset, Bytes& segment) const {
  segment.resize(header_at(offset).size);
  read(offset, segment);
}

void TapeFile::read_between(Instant from, Instant until, uint64_t bytes,
                            const std::function<void(ByteView)>& on_segment, uint64_t offset) const {
  Bytes segment;
  while (offset < bytes) {
    const SegmentHeader header = header_at(offset);
    if (header.from >= until) {
      return;
    }
    if (header.until > from) {
      read_segment(offset, segment);
      on_segment(segment);
    }
    offset += header.size;
  }
}

void require_succession(const SegmentHeader& previous, const SegmentHeader& next) {
  require(next.sequence == previous.sequence + 1 && next.from == previous.until,
          "a segment is missing or out of order");
  require(next.previous_checksum == previous.checksum, "a segment belongs to another tape");
}

}  // namespace simclock::records
