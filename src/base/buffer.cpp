#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/huge_pages.h"
#include "base/prefetch.h"

namespace simclock {
namespace {

// It starts a cache line, and a block's bytes follow at once, so a short message shares that line.
struct alignas(16) Block {
  union {
    Buffer* borrower;
    Block* next_spare;
  };
  uint8_t order;
  bool is_lent;

  uint8_t* data() { return reinterpret_cast<uint8_t*>(this + 1); }
  static Block& holding(uint8_t* data) { return reinterpret_cast<Block*>(data)[-1]; }
  static size_t footprint(uint8_t order) { return (size_t{1} << order) + kCacheLine; }
};

struct Stock {
  uint8_t* start = nullptr;
  uint8_t* top = nullptr;
  uint8_t* end = nullptr;
  std::array<Block*, 64> spare{};  // By order, the latest first.

  Block* take(uint8_t order) {
    if (Block* block = spare[order]) [[likely]] {
      spare[order] = block->next_spare;
      return block;
    }
    if (Block::footprint(order) > static_cast<size_t>(end - top)) {
      return nullptr;
    }
    return new (std::exchange(top, top + Block::footprint(order))) Block{.order = order};
  }

  void put_back(Block& block) {
    block.is_lent = false;
    block.next_spare = std::exchange(spare[block.order], &block);
  }
};
constinit Stock stock;

}  // namespace

Buffer::Buffer(size_t least_size) : order_(std::bit_width(std::max(least_size, kCacheLine) - 1)) {
  if (Block* block = BufferPool::is_lending_ ? stock.take(order_) : nullptr) {
    block->borrower = this;
    block->is_lent = is_borrowed_ = true;
    data_ = block->data();
  } else {
    data_ = new uint8_t[size()];
  }
}

void Buffer::take(Buffer& other) {
  data_ = std::exchange(other.data_, nullptr);
  order_ = std::exchange(other.order_, 0);
  is_borrowed_ = std::exchange(other.is_borrowed_, false);
  if (is_borrowed_) {
    Block::holding(data_).borrower = this;
  }
}

void Buffer::release() {
  if (std::exchange(is_borrowed_, false)) {
    stock.put_back(Block::holding(data_));
  } else {
    delete[] data_;
  }
  data_ = nullptr;
  order_ = 0;
}

void BufferPool::prepare() {
  static const HugePages pages(kCapacity);
  if (stock.start == nullptr) {
    stock.start = stock.top = pages.bytes().data();
    stock.end = stock.start + kCapacity;
  }
}

void BufferPool::recall(const std::function<bool(const void*)>& is_chosen) {
  for (uint8_t* at = stock.start; at < stock.top;) {
    auto& block = *reinterpret_cast<Block*>(at);
    at += Block::footprint(block.order);
    if (block.is_lent && is_chosen(block.borrower)) {
      Buffer& buffer = *block.borrower;
      buffer.data_ = new uint8_t[buffer.size()];
      buffer.is_borrowed_ = false;
      std::memcpy(buffer.data_, block.data(), buffer.size());
      stock.put_back(block);
    }
  }
}

}  // namespace simclock
