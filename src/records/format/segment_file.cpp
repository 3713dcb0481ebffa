#include "records/format/segment_file.h"

#include <fmt/format.h>
#include <zstd.h>

#include <cstddef>

#include "base/error.h"
#include "base/hash.h"

namespace simclock::records {
namespace {

constexpr size_t kLargestColumn = size_t{1} << 31;
// Below this, a zstd frame's own overhead eats the gain.
constexpr size_t kLeastToCompress = 32;

size_t column_count(const SegmentHeader& header) { return header.version >= kVersionWithUsage ? kColumnCount : kUsers; }

uint64_t checksum_of(ByteView file) { return hash64(file.subspan(offsetof(SegmentHeader, version))); }

}  // namespace

SegmentHeader read_header(ByteView start_of_file) {
  require(start_of_file.size() >= sizeof(SegmentHeader), "a segment is cut short");
  const auto header = load<SegmentHeader>(start_of_file.data());
  require(header.magic == SegmentHeader::kMagic, "a segment does not start as it should");
  if (header.version < kFormatVersion || header.version > kAbridgedVersion) {
    throw DamagedRecords(
        fmt::format("a segment has format {}, and this release reads up to {}", header.version, kAbridgedVersion));
  }
  require(header.size >= sizeof header && kStart <= header.from && header.from <= header.until &&
              header.until <= kNever && header.first_interval >= 0 && header.first_interval <= kNoInterval &&
              header.lag >= 0 && header.lag < kNoInterval,
          "a segment's header makes no sense");
  return header;
}

void seal(MutableByteView file, SegmentHeader& header) {
  header.size = file.size();
  std::memcpy(file.data(), &header, sizeof header);
  header.checksum = checksum_of(file);
  std::memcpy(file.data(), &header, sizeof header);
}

SegmentPacker::SegmentPacker() : compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, 1);
}

Bytes SegmentPacker::pack(SegmentHeader& header, const ColumnWriters& columns) {
  Bytes file(sizeof header);
  ColumnWriter sizes;
  Bytes body;
  for (const auto& column : std::span(columns).first(column_count(header))) {
    const size_t start = body.size();
    append_compressed(body, column.view());
    sizes.number(column.view().size());
    sizes.number(body.size() - start);
  }
  append(file, sizes.view());
  append(file, body);

  seal(file, header);
  return file;
}

void SegmentPacker::append_compressed(Bytes& file, ByteView column) {
  ensure(column.size() < kLargestColumn, "a segment grew too large");
  const size_t start = file.size();
  if (column.size() >= kLeastToCompress) {
    file.resize(start + ZSTD_compressBound(column.size()));
    const size_t size =
        ZSTD_compress2(compressor_.get(), file.data() + start, file.size() - start, column.data(), column.size());
    ensure(ZSTD_isError(size) == 0, "cannot compress a segment");
    if (size < column.size()) {
      file.resize(start + size);
      return;
    }
    file.resize(start);
  }
  append(file, column);
}

SegmentFile::SegmentFile(ByteView file) : header_(read_header(file)) {
  require(header_.size == file.size(), "a segment has the wrong length");
  require(header_.checksum == checksum_of(file), "a segment's checksum is wrong");
  ColumnReader reader(file.subspan(sizeof header_));
  std::array<size_t, kColumnCount> stored_sizes{};
  for (size_t i = 0; i < column_count(header_); ++i) {
    columns_[i].size = reader.number_below(kLargestColumn);
    stored_sizes[i] = reader.number();
  }
  for (size_t i = 0; i < kColumnCount; ++i) {
    columns_[i].stored = reader.raw(stored_sizes[i]);
  }
}

ColumnReader SegmentFile::unpack(Column column) {
  auto& [stored, size, unpacked] = columns_[column];
  if (stored.size() == size) {
    return ColumnReader(stored);
  }
  require(ZSTD_getFrameContentSize(stored.data(), stored.size()) == size, "a column has the wrong size");
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  unpacked.resize(size);
  require(ZSTD_decompressDCtx(context.get(), unpacked.data(), size, stored.data(), stored.size()) == size,
          "a column cannot be decompressed");
  return ColumnReader(unpacked);
}

}  // namespace simclock::records
