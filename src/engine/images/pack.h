#pragma once

// A pack is a file of chunks, numbered from 0, that never changes once it is written. It is a row of zstd frames with
// checksums, each of whole chunks; then one more frame, which lists their sizes; then that frame's size, in 8 bytes.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/file_descriptor.h"
#include "base/stream_hash.h"

struct ZSTD_CCtx_s;

namespace simclock::engine {

// A page, since guests' memory and files change by pages.
inline constexpr size_t kLongestChunk = 4096;

using PackId = uint64_t;

std::string pack_name(PackId pack);
// Nothing if the file is not a pack.
std::optional<PackId> pack_at(const std::filesystem::path& file);

struct PackTable {
  struct Frame {
    uint32_t first_chunk = 0;
    uint64_t offset = 0;
    uint32_t stored_bytes = 0;
    SIMCLOCK_FIELDS(first_chunk, offset, stored_bytes)
  };

  std::vector<Frame> frames;
  std::vector<uint16_t> chunk_lengths;
  SIMCLOCK_FIELDS(frames, chunk_lengths)
};

// As its writer meant it to be, whatever the disk has made of it.
struct WrittenPack {
  std::string name;
  uint64_t length = 0;
  uint64_t checksum = 0;
  SIMCLOCK_FIELDS(name, length, checksum)
};

// Disk errors throw std::system_error, and so does reaching the disk's reserve.
class PackWriter {
 public:
  explicit PackWriter(const std::filesystem::path& file);

  // Returns the chunk's number.
  uint32_t add(ByteView chunk);
  // The file is then whole, but not synced.
  WrittenPack finish();

  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }

 private:
  uint32_t compress(ByteView plain);
  void end_frame();
  void flush();
  void write(ByteView bytes);

  std::filesystem::path path_;
  FileDescriptor file_;
  StreamHash written_;
  std::shared_ptr<ZSTD_CCtx_s> compressor_;
  PackTable table_;
  uint32_t first_open_chunk_ = 0;
  Bytes open_frame_;
  Bytes unwritten_;
  size_t waiting_ = 0;  // How much of that is in use.
  uint64_t stored_bytes_ = 0;
};

// It holds no descriptor between calls. Damage throws std::runtime_error.
class PackReader {
 public:
  explicit PackReader(std::filesystem::path file);

  [[nodiscard]] const PackTable& table() const { return table_; }
  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }
  [[nodiscard]] uint32_t frame_of(uint32_t chunk) const;
  [[nodiscard]] std::span<const uint16_t> lengths_in(uint32_t frame) const;
  // Its chunks, end to end.
  [[nodiscard]] std::string read_frame(uint32_t frame) const;

 private:
  [[nodiscard]] std::string read_stored(uint64_t offset, uint64_t length) const;

  std::filesystem::path file_;
  uint64_t stored_bytes_;
  PackTable table_;
};

}  // namespace simclock::engine
