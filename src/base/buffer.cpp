#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/buffer_page.h"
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

// Blocks of all sizes are cut from one rising pointer.
struct Stock {
  uint8_t* start = nullptr;
  uint8_t* top = nullptr;
  uint8_t* end = nullptr;
  size_t lent_bytes = 0;
  std::array<Block*, 64> spare{};  // By order, the latest first.

  Block* take(uint8_t order) {
    Block* block = spare[order];
    if (block != nullptr) [[likely]] {
      spare[order] = block->next_spare;
    } else if (Block::footprint(order) <= static_cast<size_t>(end - top)) {
      block = new (std::exchange(top, top + Block::footprint(order))) Block{.order = order};
    } else {
      return nullptr;
    }
    lent_bytes += Block::footprint(order);
    return block;
  }

  void put_back(Block& block) {
    block.is_lent = false;
    block.next_spare = std::exchange(spare[block.order], &block);
    lent_bytes -= Block::footprint(block.order);
  }

  template <class Visit>
  void for_each_lent(Visit visit) {
    for (uint8_t* at = start; at < top;) {
      auto& block = *reinterpret_cast<Block*>(at);
      at += Block::footprint(block.order);
      if (block.is_lent) {
        visit(block);
      }
    }
  }
};
constinit Stock stock;

const HugePages& pages() {
  static const HugePages pages(BufferPool::kCapacity);
  return pages;
}

}  // namespace

Buffer::Buffer(size_t least_size) : order_(std::bit_width(std::max(least_size, kCacheLine) - 1)) {
  if (Block* block = BufferPool::is_lending() ? stock.take(order_) : nullptr) {
    block->borrower = this;
    block->is_lent = is_borrowed_ = true;
    point_at(block->data());
  } else {
    point_at(new uint8_t[size()]);
  }
}

void Buffer::take(Buffer& other) {
  point_at(other.data());
  other.point_at(nullptr);
  order_ = std::exchange(other.order_, 0);
  is_borrowed_ = std::exchange(other.is_borrowed_, false);
  if (is_borrowed_) {
    Block::holding(data()).borrower = this;
  }
}

void Buffer::release() {
  if (std::exchange(is_borrowed_, false)) {
    stock.put_back(Block::holding(data()));
  } else {
    delete[] data();
  }
  point_at(nullptr);
  order_ = 0;
}

void BufferPool::prepare() {
  if (stock.start == nullptr) {
    stock.start = stock.top = pages().bytes().data();
    stock.end = stock.start + kCapacity;
    PagePool::prepare();
  }
}

void BufferPool::recall(const std::function<bool(const void*)>& is_chosen) {
  stock.for_each_lent([&](Block& block) {
    if (Buffer& buffer = *block.borrower; is_chosen(&buffer)) {
      buffer.point_at(new uint8_t[buffer.size()]);
      buffer.is_borrowed_ = false;
      std::memcpy(buffer.data(), block.data(), buffer.size());
      stock.put_back(block);
    }
  });
}

void BufferPool::shrink() {
  constexpr size_t kSpareFactor = 4;
  PagePool::shrink();
  if (cut_bytes() <= std::max(HugePages::kPageBytes, kSpareFactor * stock.lent_bytes)) {
    return;
  }
  uint8_t* top = stock.start;
  stock.for_each_lent([&](Block& block) {
    const size_t footprint = Block::footprint(block.order);
    auto& moved = *static_cast<Block*>(std::memmove(top, &block, footprint));
    moved.borrower->point_at(moved.data());
    top += footprint;
  });
  stock.top = top;
  stock.spare = {};
  pages().discard_beyond(std::max(cut_bytes(), HugePages::kPageBytes));
}

size_t BufferPool::cut_bytes() { return stock.top - stock.start; }

}  // namespace simclock
