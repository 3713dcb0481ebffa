#pragma once

// How a guest's files go into a checkpoint and come out of it.

#include <array>
#include <bit>
#include <functional>
#include <string>

#include "base/block_sum.h"
#include "base/fields.h"

namespace simclock {

// One bit for each block of a stretch.
using BlockMask = uint64_t;

constexpr BlockMask mask_of(size_t first, size_t count) {
  return count == 0 ? 0 : ~BlockMask{0} >> (64 - count) << first;
}

template <class Visit>
void for_each_block(BlockMask blocks, Visit visit) {
  for (; blocks != 0; blocks &= blocks - 1) {
    visit(static_cast<size_t>(std::countr_zero(blocks)));
  }
}

// Calls `visit(first, count)` for each run of neighbours.
template <class Visit>
void for_each_run(BlockMask blocks, Visit visit) {
  while (blocks != 0) {
    const size_t first = std::countr_zero(blocks);
    const size_t count = std::countr_one(blocks >> first);
    blocks &= ~mask_of(first, count);
    visit(first, count);
  }
}

// A part of a file. Its sums say which blocks have changed, so that no other need be read.
struct Stretch {
  static constexpr size_t kBlocks = 64;
  static constexpr size_t kBytes = kBlocks * kSummedBytes;
  using Sums = std::array<uint64_t, kBlocks>;

  uint64_t file = 0;  // Among its guest's.
  uint64_t first_block = 0;
  Sums sums{};

  // The others hold zeros, and are not stored.
  [[nodiscard]] BlockMask with_data() const {
    BlockMask blocks = 0;
    for (size_t index = 0; index < kBlocks; ++index) {
      blocks |= static_cast<BlockMask>(sums[index] != 0) << index;
    }
    return blocks;
  }
  [[nodiscard]] uint64_t offset_of(size_t index) const { return (first_block + index) * kSummedBytes; }
};

// Where another process finds borrowed blocks while the guest runs on. Before one changes in the first file, it is
// copied to the same place in the second, until the borrower removes that. Its sum tells which of the two is right.
struct LentFile {
  std::string live;
  std::string replaced;
  SIMCLOCK_FIELDS(live, replaced)
};

inline std::string damage_to_live_file(const std::string& path) {
  return "this host's disk has changed " + path + ", which holds a guest's file";
}

struct StretchToSave {
  const Stretch& stretch;
  const std::function<void(uint64_t offset, MutableByteView bytes)>& read;
  const LentFile& paths;
  BlockMask lendable = 0;
  bool is_memory = false;  // It needs as much of a host's memory as a heap does.
};

struct StretchToRestore {
  const Stretch& stretch;
  MutableByteView room;  // For all its blocks.
  // May take a run of blocks straight from an open file, and returns whether it has.
  std::function<bool(size_t first, size_t count, int descriptor, uint64_t offset)> copy;
};

// A ByteSink that is also one of these need not read every block, and a ByteSource need not pass each through memory.
class BlockSink {
 public:
  virtual ~BlockSink() = default;
  virtual BlockMask write_blocks(const StretchToSave& blocks) = 0;
};
class BlockSource {
 public:
  virtual ~BlockSource() = default;
  virtual BlockMask read_blocks(const StretchToRestore& blocks) = 0;
};

// Writes those with data. Returns the ones that the sink has borrowed, and will read later.
BlockMask write_blocks(ByteSink& image, const StretchToSave& blocks);
// Returns the ones that it has put in the room.
BlockMask read_blocks(ByteSource& image, const StretchToRestore& blocks);

}  // namespace simclock
