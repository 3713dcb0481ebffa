#pragma once

#include <array>
#include <cstdint>

#include "base/buffer.h"
#include "base/bytes.h"

namespace simclock::tcp {

// A queue of bytes that grows as needed. Bytes may be placed beyond its end, and committed once the gap has filled.
class ByteRing {
 public:
  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  // The stretch at `offset` from the front, in two parts, of which the second is empty unless it wraps.
  [[nodiscard]] std::array<MutableByteView, 2> parts(uint32_t offset, uint32_t count) const {
    const uint32_t start = (front_ + offset) & (capacity() - 1);
    const uint32_t first = std::min(count, capacity() - start);
    return {MutableByteView(bytes_.data() + start, first), MutableByteView(bytes_.data(), count - first)};
  }

  // Giving the memory back touches its start, and the allocator's record just before.
  void prefetch_start() const {
    if (capacity() != 0) {
      __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(bytes_.data()) - 1));
    }
  }

  void reserve(uint32_t total) {
    if (total > capacity()) {
      grow(total);
    }
  }
  void place(uint32_t offset, ByteView bytes);
  void commit(uint32_t count) { size_ += count; }
  void drop_front(uint32_t count) {
    front_ += count;
    size_ -= count;
  }
  // Also gives the memory back.
  void clear() {
    bytes_.reset();
    front_ = size_ = 0;
  }

 private:
  [[nodiscard]] uint32_t capacity() const { return bytes_.size(); }
  void grow(uint32_t total);

  Buffer bytes_;
  uint32_t front_ = 0;
  uint32_t size_ = 0;
};

}  // namespace simclock::tcp
