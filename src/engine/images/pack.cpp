#include "engine/images/pack.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <charconv>
#include <numeric>

#include "base/compression.h"
#include "base/disk_reserve.h"
#include "base/serialize.h"

namespace simclock::engine {
namespace {

constexpr std::string_view kPackPrefix = "pack-";
// Virtual time stands still while this runs.
constexpr int kCompressionLevel = -1;
// To read one chunk, its whole frame must be unpacked.
constexpr size_t kFrameBytes = 64 << 10;
constexpr size_t kBytesInOneWrite = 1 << 20;

}  // namespace

std::string pack_name(PackId pack) { return fmt::format("{}{:016x}", kPackPrefix, pack); }

std::optional<PackId> pack_at(const std::filesystem::path& file) {
  const std::string name = file.filename();
  PackId pack = 0;
  const bool is_pack = name.starts_with(kPackPrefix) &&
                       std::from_chars(&name[kPackPrefix.size()], &name[name.size()], pack, 16).ec == std::errc{};
  return is_pack ? std::optional(pack) : std::nullopt;
}

PackWriter::PackWriter(const std::filesystem::path& file)
    : path_(file),
      file_(FileDescriptor::open(file, O_WRONLY | O_CREAT | O_TRUNC)),
      compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_checksumFlag, 1);
}

uint32_t PackWriter::add(ByteView chunk) {
  if (open_frame_.size() + chunk.size() > kFrameBytes) {
    end_frame();
  }
  append(open_frame_, chunk);
  table_.chunk_lengths.push_back(chunk.size());
  return table_.chunk_lengths.size() - 1;
}

uint32_t PackWriter::compress(ByteView plain) {
  if (const size_t room = waiting_ + ZSTD_compressBound(plain.size()); unwritten_.size() < room) {
    unwritten_.resize(room);
  }
  const size_t size = checked_zstd(ZSTD_compress2(compressor_.get(), &unwritten_[waiting_],
                                                  unwritten_.size() - waiting_, plain.data(), plain.size()),
                                   "a checkpoint");
  waiting_ += size;
  stored_bytes_ += size;
  return size;
}

void PackWriter::end_frame() {
  const uint64_t offset = stored_bytes_;
  table_.frames.push_back({first_open_chunk_, offset, compress(open_frame_)});
  first_open_chunk_ = table_.chunk_lengths.size();
  open_frame_.clear();
  if (waiting_ >= kBytesInOneWrite) {
    flush();
  }
}

void PackWriter::flush() {
  if (!fits_beside_reserve(path_, waiting_)) {
    throw_no_room();
  }
  write(ByteView(unwritten_).first(std::exchange(waiting_, 0)));
}

void PackWriter::write(ByteView bytes) {
  written_.add(bytes);
  file_.write_all(bytes);
}

WrittenPack PackWriter::finish() {
  end_frame();
  const uint64_t table_bytes = compress(as_view(encode(table_)));
  flush();
  write(bytes_of(table_bytes));
  return {path_.filename(), written_.length(), written_.value()};
}

PackReader::PackReader(std::filesystem::path file)
    : file_(std::move(file)), stored_bytes_(std::filesystem::file_size(file_)) {
  const uint64_t end = stored_bytes_ - sizeof(uint64_t);
  const auto table_bytes = load<uint64_t>(as_view(read_stored(end, sizeof(uint64_t))).data());
  table_ = decode<PackTable>(decompress(read_stored(end - table_bytes, table_bytes)));
}

std::string PackReader::read_stored(uint64_t offset, uint64_t length) const {
  const auto file = FileDescriptor::open(file_, O_RDONLY);
  if (offset <= stored_bytes_ && length <= stored_bytes_ - offset) {
    std::string bytes(length, '\0');
    file.seek(offset);
    if (file.read_fully({reinterpret_cast<uint8_t*>(bytes.data()), length}) == length) {
      return bytes;
    }
  }
  throw std::runtime_error(file_.string() + " is cut short or damaged");
}

uint32_t PackReader::frame_of(uint32_t chunk) const {
  if (chunk >= table_.chunk_lengths.size()) {
    throw std::runtime_error(file_.string() + " lacks a chunk that a checkpoint needs");
  }
  return std::ranges::upper_bound(table_.frames, chunk, {}, &PackTable::Frame::first_chunk) - table_.frames.begin() - 1;
}

std::span<const uint16_t> PackReader::lengths_in(uint32_t frame) const {
  const size_t first = table_.frames.at(frame).first_chunk;
  const size_t end =
      frame + 1 < table_.frames.size() ? table_.frames[frame + 1].first_chunk : table_.chunk_lengths.size();
  return std::span(table_.chunk_lengths).subspan(first, end - first);
}

std::string PackReader::read_frame(uint32_t frame) const {
  const std::span<const uint16_t> lengths = lengths_in(frame);
  std::string plain =
      decompress(read_stored(table_.frames[frame].offset, table_.frames[frame].stored_bytes), kFrameBytes);
  if (plain.size() != std::accumulate(lengths.begin(), lengths.end(), size_t{0})) {
    throw std::runtime_error(file_.string() + " is damaged");
  }
  return plain;
}

}  // namespace simclock::engine
