#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>

#include "base/buffer.h"
#include "base/buffer_page.h"
#include "base/bytes.h"
#include "base/prefetch.h"

namespace simclock::tcp {

// A queue of bytes that grows as needed. Bytes may be placed beyond its end, and committed once the gap has filled.
//
// A short one goes round in one block. A long one is a row of pages, each of which is given back once the front has
// passed it. So it never copies to grow, and never writes over committed bytes, which packets may therefore hold.
class ByteRing {
 public:
  static constexpr uint32_t kLongestStretch = BufferPage::kBytes;

  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  // The stretch at `offset` from the front, in two parts, of which the second is empty unless it wraps.
  [[nodiscard]] std::array<MutableByteView, 2> parts(uint32_t offset, uint32_t count) const {
    if (pages_) {
      return parts_of_pages(offset, count);
    }
    const uint32_t start = (front_ + offset) & (bytes_.size() - 1);
    const uint32_t first = std::min<uint32_t>(count, bytes_.size() - start);
    return {MutableByteView(bytes_.data() + start, first), MutableByteView(bytes_.data(), count - first)};
  }

  // Giving the memory back touches its start, and the allocator's record just before.
  void prefetch_start() const {
    if (bytes_.data() != nullptr) {
      __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(bytes_.data()) - 1));
    } else if (pages_) {
      prefetch(*pages_);
    }
  }

  void reserve(uint32_t total) {
    if (total > bytes_.size()) {
      grow(total);
    }
  }
  void place(uint32_t offset, ByteView bytes);
  void commit(uint32_t count) { size_ += count; }
  void drop_front(uint32_t count) {
    front_ += count;
    size_ -= count;
    for (; pages_ && front_ >= BufferPage::kBytes; front_ -= BufferPage::kBytes) {
      pages_->pop_front();
    }
  }
  // Also gives the memory back.
  void clear() {
    bytes_.reset();
    pages_.reset();
    front_ = size_ = 0;
  }

 private:
  [[nodiscard]] std::array<MutableByteView, 2> parts_of_pages(uint32_t offset, uint32_t count) const;
  void grow(uint32_t total);
  // All that the block has, from the front on.
  void unwind_into(uint8_t* to);

  Buffer bytes_;
  std::unique_ptr<std::deque<BufferPage>> pages_;  // In place of `bytes_`.
  uint32_t front_ = 0;
  uint32_t size_ = 0;
};

}  // namespace simclock::tcp
