#pragma once

// The blocks of all the files of one engine's guests, each distinct one once. A new block is copied into memory that
// the workers and their agent share, and a Keeper later writes it to the disk, unless it has died by then.

#include <filesystem>
#include <optional>
#include <span>
#include <utility>

#include "base/file_descriptor.h"
#include "base/packet.h"
#include "blocks/name.h"

namespace simclock {
struct RoomTally;
}

namespace simclock::blocks {

class Hints;
class Index;
struct Tables;

// A process may be killed while it holds a lock. Its agent then abandons the Store, and whoever waits throws this.
struct Abandoned : std::exception {};

// The descriptors that a reader keeps open, by a number that is never used again.
class OpenPacks {
 public:
  // -1 if there is none.
  virtual int find(uint64_t serial) = 0;
  virtual void keep(uint64_t serial, int descriptor) = 0;

 protected:
  ~OpenPacks() = default;
};

// One process's way to it, which the forks of that process may use too. All that have the same `writer` must take
// turns.
class Store {
 public:
  // It makes a folder of its own within `scratch` once it needs one.
  static FileDescriptor create(const std::filesystem::path& scratch, uint32_t writers, uint32_t host = 0);

  // Throws InputError if the host refuses the addresses.
  explicit Store(const FileDescriptor& memory, uint32_t writer = 0);
  Store(const Store&) = delete;
  ~Store();

  // So that it serves that many in all. Returns false if they are far more than it was made for.
  [[nodiscard]] bool admit_writers(uint32_t writers) const;

  // Gives a new reference to a block with these bytes. Nothing if memory is full: see Keeper::make_room.
  [[nodiscard]] std::optional<BlockId> put(const uint8_t* block, GuestId owner) const;
  // The same for several in a row, whose waits for memory overlap. Returns how many it has put.
  [[nodiscard]] size_t put(ByteView bytes, GuestId owner, std::span<BlockId> blocks) const;
  // The same, if there is one with that name already. It gives kZeros otherwise.
  [[nodiscard]] BlockId find(const Name& name) const;
  // The rest are for blocks to which the caller has a reference.
  void hold(BlockId block) const;
  void release(BlockId block) const;

  // Each block that comes from the disk is checked. Damage throws std::runtime_error, and a disk's error
  // std::system_error.
  void read(std::span<const BlockId> blocks, MutableByteView bytes, OpenPacks& open) const;
  // The same for a part of one block.
  void read_part(BlockId block, size_t offset, MutableByteView bytes, OpenPacks& open) const;
  [[nodiscard]] bool is(BlockId block, const uint8_t* bytes) const;
  // Its block_sum, without reading the disk.
  [[nodiscard]] uint64_t sum_of(BlockId block) const;

  // Of the blocks that this guest was the first to store, uncompressed.
  [[nodiscard]] uint64_t bytes_owned_by(GuestId guest) const;
  [[nodiscard]] uint64_t bytes_on_disk() const;
  [[nodiscard]] uint64_t packs_removed() const;
  [[nodiscard]] RoomTally& room() const;
  [[nodiscard]] std::filesystem::path folder() const;

  [[nodiscard]] const NameKey& key() const;
  [[nodiscard]] Hints& hints() const;
  // A Keeper notes each block there as it writes it. This notes those of this writer that are still in memory.
  void hint_at_unwritten_blocks() const;
  [[nodiscard]] uint32_t writer() const { return writer_; }
  [[nodiscard]] uint32_t writers() const;
  // The most that it has had at once.
  [[nodiscard]] uint32_t most_blocks() const;

 private:
  friend class Adoption;
  friend class Keeper;
  friend class Listing;
  friend class Merger;

  [[nodiscard]] std::optional<BlockId> put(const uint8_t* block, const Name& name, GuestId owner) const;
  [[nodiscard]] bool open_a_pack() const;
  // Copies the block into the writer's open pack, if that has room.
  [[nodiscard]] BlockId add(Index& index, const uint8_t* block, GuestId owner) const;
  // For a block that has died. Returns whether that may give a Keeper work.
  [[nodiscard]] bool leave(Place place) const;
  [[nodiscard]] bool read_from_memory(BlockId block, size_t offset, MutableByteView bytes) const;
  // Returns how many it has read, which is 0 if the first has just moved.
  [[nodiscard]] size_t read_from_disk(std::span<const BlockId> blocks, MutableByteView bytes, OpenPacks& open) const;

  size_t mapped_bytes_ = 0;
  Tables* tables_ = nullptr;
  uint32_t writer_;
};

// A worker's. It is set once, before the first guest is made.
void set_host_store(const Store& store);
const Store& host_store();

// A reference to a block of that store, or to none.
class HeldBlock {
 public:
  HeldBlock() = default;
  explicit HeldBlock(BlockId taken) : block_(taken) {}
  HeldBlock(HeldBlock&& other) noexcept : block_(std::exchange(other.block_, kZeros)) {}
  HeldBlock& operator=(HeldBlock other) noexcept {
    std::swap(block_, other.block_);
    return *this;
  }
  ~HeldBlock() { block_ != kZeros ? release() : void(); }

  [[nodiscard]] HeldBlock again() const;
  [[nodiscard]] BlockId get() const { return block_; }
  explicit operator bool() const { return block_ != kZeros; }

 private:
  void release() const noexcept;

  BlockId block_ = kZeros;
};

}  // namespace simclock::blocks
