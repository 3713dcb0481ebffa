#pragma once

// A pack is a file of chunks, numbered from 0, that never changes once it is written. It is a row of frames, each of
// whole chunks; then a compressed PackTable; then the size and checksum of that, in 8 bytes each. A frame is an LZ4
// block or a zstd frame if that is shorter.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/file_descriptor.h"
#include "base/stream_hash.h"
#include "engine/images/chunk_hash.h"

struct ZSTD_CCtx_s;

namespace simclock {}  // namespace simclock

namespace simclock::engine {

using PackId = uint64_t;

std::string pack_name(PackId pack);
// Nothing if the file is not a pack.
std::optional<PackId> pack_at(const std::filesystem::path& file);

struct PackTable {
  struct Frame {
    uint32_t first_chunk = 0;
    uint64_t offset = 0;
    uint32_t stored_bytes = 0;
    uint64_t checksum = 0;  // Of those.
    SIMCLOCK_FIELDS(first_chunk, offset, stored_bytes, checksum)
  };

  std::vector<Frame> frames;
  std::vector<uint16_t> chunk_lengths;
  SIMCLOCK_FIELDS(frames, chunk_lengths)
};

// What a file should hold. Whoever reads it back cannot tell whether the disk has already spoilt it.
struct WrittenPack {
  std::string name;
  uint64_t length = 0;
  uint64_t checksum = 0;
  SIMCLOCK_FIELDS(name, length, checksum)
};

// It holds no descriptor between calls, which a guest's new process would inherit. Disk errors throw std::system_error,
// and so does reaching the disk's reserve.
class PackWriter {
 public:
  // With `saves_room` it takes about twice as long, and a third less of the disk.
  PackWriter(const std::filesystem::path& file, bool saves_room = false);

  void add(ByteView chunk);
  // The file is then whole, but not synced.
  WrittenPack finish();

  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }

 private:
  // Returns 0 if they do not fit.
  [[nodiscard]] size_t shrink(std::string_view plain, std::span<char> room) const;
  void end_frame();
  void flush(ByteView bytes);

  std::filesystem::path path_;
  std::shared_ptr<ZSTD_CCtx_s> thorough_;
  PackTable table_;
  uint32_t first_open_chunk_ = 0;
  Bytes unwritten_;
  size_t open_from_ = 0;  // Where in that the frame begins that is still being filled.
  uint64_t stored_bytes_ = 0;
  StreamHash flushed_;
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
  [[nodiscard]] size_t plain_bytes_in(uint32_t frame) const;
  [[nodiscard]] std::string read_stored(uint64_t offset, uint64_t length, std::optional<uint64_t> checksum) const;

  std::filesystem::path file_;
  uint64_t stored_bytes_;
  PackTable table_;
};

}  // namespace simclock::engine
