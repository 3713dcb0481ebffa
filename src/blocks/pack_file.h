#pragma once

// A pack of blocks is a file that never changes once it is written. It has the blocks of its slots end to end, each as
// LZ4 if that is shorter; then a Listed for each slot; then their number, their checksum and `blocks 1`, in 8 bytes
// each.

#include <filesystem>
#include <functional>
#include <vector>

#include "base/file_descriptor.h"
#include "base/stream_hash.h"
#include "blocks/block.h"

namespace simclock::blocks {

struct [[gnu::packed]] Listed {
  uint32_t end = 0;  // Of its bytes in the file. An empty slot has none.
  uint64_t sum = 0;  // The block_sum of the block.
};

// What a whole file should hold.
struct PackSummary {
  uint64_t length = 0;
  uint64_t checksum = 0;
};

// Makes the block of what a pack has for it. Returns false if that is no block.
[[nodiscard]] bool unpack(ByteView stored, MutableByteView block);

// Disk errors throw std::system_error.
class PackFileWriter {
 public:
  explicit PackFileWriter(std::filesystem::path path);

  // Each fills the next slot. The bytes of the first must stay until the end.
  Listed add(ByteView block, bool compresses);
  Listed add_stored(ByteView stored, uint64_t sum);
  Listed skip() { return add_stored({}, 0); }

  // The file is then whole, but not synced.
  PackSummary finish();

 private:
  [[nodiscard]] size_t shrink(ByteView block, Block& room);
  Listed list(size_t stored_bytes, uint64_t sum);
  void gather();
  void flush();

  std::filesystem::path path_;
  FileDescriptor file_;
  std::vector<Listed> table_;
  // What is yet to be written, in order.
  Bytes gathered_;
  ByteView in_place_;
  StreamHash flushed_;
  uint32_t failures_ = 0;  // To compress, in a row.
  uint32_t left_untried_ = 0;
};

// Reads a pack without a Store. Damage throws std::runtime_error.
class PackFile {
 public:
  // Must fill the bytes, or throw.
  using ReadAt = std::function<void(uint64_t offset, MutableByteView bytes)>;

  // It holds no descriptor between calls.
  explicit PackFile(const std::filesystem::path& path);
  PackFile(std::string name, uint64_t length, ReadAt read_at);

  [[nodiscard]] const std::vector<Listed>& table() const { return table_; }
  // Whole blocks, from that slot on.
  void read(uint32_t first, MutableByteView blocks) const;
  // The same as some pack would store it, which has so many bytes for it. Returns false if it would not.
  [[nodiscard]] bool read_as_stored(uint32_t slot, MutableByteView stored) const;
  [[nodiscard]] uint32_t start_of(uint32_t slot) const { return slot == 0 ? 0 : table_[slot - 1].end; }
  // Checks all of it.
  [[nodiscard]] PackSummary summarise() const;

 private:
  void read_slot(uint32_t slot, ByteView stored, MutableByteView block) const;
  [[noreturn]] void throw_damaged() const;

  std::string name_;
  uint64_t length_;
  ReadAt read_at_;
  std::vector<Listed> table_;
};

}  // namespace simclock::blocks
