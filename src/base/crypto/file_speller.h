#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/block_sum.h"

namespace simclock {

// Spells a file out for a hash: its blocks that are not all zeros, and then where they lie, and its size. So holes cost
// nothing, and two files are spelt alike just if they are equal, however they are stored and handed over.
class FileSpeller {
 public:
  explicit FileSpeller(std::function<void(ByteView)> hash) : hash_(std::move(hash)) {}

  // In order. What is skipped counts as zeros.
  void add(uint64_t offset, ByteView bytes);
  void finish(uint64_t size);

 private:
  void add_blocks(uint64_t offset, ByteView blocks);
  void close_block();

  std::function<void(ByteView)> hash_;
  std::vector<uint64_t> edges_;          // The start and end of each stretch of blocks.
  std::optional<uint64_t> open_offset_;  // Of the block of which `open_` holds what has come.
  Bytes open_;
};

}  // namespace simclock
