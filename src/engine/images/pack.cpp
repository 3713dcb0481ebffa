#include "engine/images/pack.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <charconv>
#include <numeric>

#include "base/compression.h"
#include "base/disk_reserve.h"
#include "base/hash.h"
#include "base/serialize.h"

namespace simclock::engine {
namespace {

constexpr std::string_view kPackPrefix = "pack-";
// To read one chunk, its whole frame must be unpacked.
constexpr size_t kFrameBytes = 64 << 10;
constexpr size_t kBytesInOneWrite = 256 << 10;
// A frame that shrinks by less than a 16th is not worth unpacking.
constexpr int kLeastGain = 16;

uint64_t checksum_of(ByteView bytes) { return long_hash64(bytes); }

struct Trailer {
  uint64_t table_bytes = 0;
  uint64_t table_checksum = 0;
};

}  // namespace

std::string pack_name(PackId pack) { return fmt::format("{}{:016x}", kPackPrefix, pack); }

std::optional<PackId> pack_at(const std::filesystem::path& file) {
  const std::string name = file.filename();
  PackId pack = 0;
  const bool is_pack = name.starts_with(kPackPrefix) &&
                       std::from_chars(&name[kPackPrefix.size()], &name[name.size()], pack, 16).ec == std::errc{};
  return is_pack ? std::optional(pack) : std::nullopt;
}

PackWriter::PackWriter(const std::filesystem::path& file, bool saves_room)
    : path_(file), thorough_(saves_room ? ZSTD_createCCtx() : nullptr, ZSTD_freeCCtx) {
  FileDescriptor::open(file, O_WRONLY | O_CREAT | O_TRUNC);
}

void PackWriter::add(ByteView chunk) {
  if (unwritten_.size() - open_from_ + chunk.size() > kFrameBytes) {
    end_frame();
  }
  append(unwritten_, chunk);
  table_.chunk_lengths.push_back(chunk.size());
}

size_t PackWriter::shrink(std::string_view plain, std::span<char> room) const {
  if (!thorough_) {
    return LZ4_compress_default(plain.data(), room.data(), std::ssize(plain), std::ssize(room));
  }
  const size_t size = ZSTD_compressCCtx(thorough_.get(), room.data(), room.size(), plain.data(), plain.size(), 1);
  return ZSTD_isError(size) != 0 ? 0 : size;
}

void PackWriter::end_frame() {
  if (const std::string_view plain = as_text(unwritten_).substr(open_from_); !plain.empty()) {
    std::array<char, kFrameBytes> shrunk;
    if (const size_t size = shrink(plain, std::span(shrunk).first(plain.size() - plain.size() / kLeastGain - 1))) {
      unwritten_.resize(open_from_);
      append(unwritten_, bytes_of(shrunk).first(size));
    }
  }
  const ByteView stored = ByteView(unwritten_).subspan(open_from_);
  table_.frames.push_back(
      {first_open_chunk_, stored_bytes_, static_cast<uint32_t>(stored.size()), checksum_of(stored)});
  stored_bytes_ += stored.size();
  first_open_chunk_ = table_.chunk_lengths.size();
  if (unwritten_.size() >= kBytesInOneWrite) {
    flush(unwritten_);
    unwritten_.clear();
  }
  open_from_ = unwritten_.size();
}

void PackWriter::flush(ByteView bytes) {
  demand_room(RoomFor::kSpare, path_, bytes.size());
  FileDescriptor::open(path_, O_WRONLY | O_APPEND).write_all(bytes);
  flushed_.add(bytes);
}

WrittenPack PackWriter::finish() {
  end_frame();
  std::string table = compress(encode(table_));
  table += as_text(bytes_of(Trailer{table.size(), checksum_of(as_view(table))}));
  append(unwritten_, as_view(table));
  flush(unwritten_);
  // XFS sets room aside past the end of a file that is reopened to grow, and only this gives it back.
  std::filesystem::resize_file(path_, flushed_.length());
  stored_bytes_ += table.size();
  return {path_.filename(), flushed_.length(), flushed_.value()};
}

PackReader::PackReader(std::filesystem::path file)
    : file_(std::move(file)), stored_bytes_(std::filesystem::file_size(file_)) {
  const uint64_t end = stored_bytes_ - sizeof(Trailer);
  const auto [size, checksum] = load<Trailer>(as_view(read_stored(end, sizeof(Trailer), std::nullopt)).data());
  table_ = decode<PackTable>(decompress(read_stored(end - size, size, checksum)));
}

std::string PackReader::read_stored(uint64_t offset, uint64_t length, std::optional<uint64_t> checksum) const {
  const auto file = FileDescriptor::open(file_, O_RDONLY);
  if (offset <= stored_bytes_ && length <= stored_bytes_ - offset) {
    std::string bytes(length, '\0');
    file.seek(offset);
    if (file.read_fully({reinterpret_cast<uint8_t*>(bytes.data()), length}) == length &&
        (!checksum || *checksum == checksum_of(as_view(bytes)))) {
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

size_t PackReader::plain_bytes_in(uint32_t frame) const {
  const std::span<const uint16_t> lengths = lengths_in(frame);
  return std::accumulate(lengths.begin(), lengths.end(), size_t{0});
}

std::string PackReader::read_frame(uint32_t frame) const {
  const size_t plain_bytes = plain_bytes_in(frame);
  const PackTable::Frame& listed = table_.frames[frame];
  std::string stored = read_stored(listed.offset, listed.stored_bytes, listed.checksum);
  if (stored.size() == plain_bytes) {
    return stored;
  }
  std::string plain(plain_bytes, '\0');
  // As LZ4, those first bytes would refer to something before the start.
  const bool is_zstd = stored.size() >= sizeof(uint32_t) && load<uint32_t>(as_view(stored).data()) == ZSTD_MAGICNUMBER;
  if (is_zstd ? ZSTD_decompress(plain.data(), plain.size(), stored.data(), stored.size()) != plain.size()
              : LZ4_decompress_safe(stored.data(), plain.data(), stored.size(), plain.size()) != std::ssize(plain)) {
    throw std::runtime_error(file_.string() + " is damaged");
  }
  return plain;
}

}  // namespace simclock::engine
