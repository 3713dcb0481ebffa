#include "tcp/byte_ring.h"

#include <algorithm>
#include <bit>

namespace simclock::tcp {

void ByteRing::place(uint32_t offset, ByteView bytes) {
  reserve(offset + bytes.size());
  const auto [first, second] = parts(offset, bytes.size());
  copy_bytes(bytes.first(first.size()), first.data());
  copy_bytes(bytes.last(second.size()), second.data());
}

void ByteRing::grow(uint32_t total) {
  const uint32_t capacity = std::bit_ceil(total);
  auto bytes = std::make_unique_for_overwrite<uint8_t[]>(capacity);
  if (capacity_ != 0) {
    const auto [first, second] = parts(0, capacity_);
    copy_bytes(second, copy_bytes(first, bytes.get()));
  }
  bytes_ = std::move(bytes);
  capacity_ = capacity;
  front_ = 0;
}

}  // namespace simclock::tcp
