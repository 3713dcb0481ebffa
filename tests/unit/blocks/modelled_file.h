#pragma once

#include <cstring>
#include <map>
#include <vector>

#include "base/random.h"
#include "blocks/keeper.h"

namespace simclock::blocks {

inline constexpr uint64_t kMiB = 1 << 20;
inline constexpr uint32_t kBlocksInAMiB = kMiB / kBlockBytes;

// 0 gives zeros, and every third compresses.
inline Block block_for(uint64_t number) {
  Block block{};
  for (size_t at = 0; number != 0 && at < (number % 3 == 0 ? 512 : kBlockBytes); at += sizeof number) {
    copy_bytes(bytes_of(mix64(number * kBlockBytes + at)), &block[at]);
  }
  return block;
}

// A writer with one file, which knows what each of its blocks should hold.
class File final : OpenPacks {
 public:
  File(const FileDescriptor& memory, uint32_t writer, size_t size)
      : store(memory, writer), blocks(size), numbers(size), writer_(writer) {}

  BlockId put(const Block& bytes) {
    std::optional<BlockId> block;
    while (!(block = store.put(bytes.data(), writer_))) {
      Keeper(store).make_room();
    }
    return *block;
  }
  void write(size_t at, uint64_t number) {
    store.release(std::exchange(blocks[at], put(block_for(number))));
    numbers[at] = number;
  }
  void fill(uint64_t first_number) {
    for (size_t at = 0; at < blocks.size(); ++at) {
      write(at, first_number == 0 ? 0 : first_number + at);
    }
  }
  bool is_right(size_t first = 0, size_t count = SIZE_MAX) {
    count = std::min(count, blocks.size() - first);
    Bytes bytes(count * kBlockBytes);
    store.read(std::span(blocks).subspan(first, count), bytes, *this);
    for (size_t index = 0; index < count; ++index) {
      const Block expected = block_for(numbers[first + index]);
      if (std::memcmp(expected.data(), &bytes[index * kBlockBytes], kBlockBytes) != 0 ||
          store.sum_of(blocks[first + index]) != block_sum(expected)) {
        return false;
      }
    }
    return true;
  }
  void settle() {
    while (Keeper(store).work()) {
    }
  }

  Store store;
  std::vector<BlockId> blocks;
  std::vector<uint64_t> numbers;

 private:
  int find(uint64_t serial) override { return open_.contains(serial) ? open_[serial].get() : -1; }
  void keep(uint64_t serial, int descriptor) override {
    if (open_.size() == 16) {
      open_.erase(open_.begin());
    }
    open_[serial] = FileDescriptor(descriptor);
  }

  uint32_t writer_;
  std::map<uint64_t, FileDescriptor> open_;
};

}  // namespace simclock::blocks
