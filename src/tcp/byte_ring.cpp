#include "tcp/byte_ring.h"

#include <algorithm>
#include <bit>

namespace simclock::tcp {

void ByteRing::place(uint32_t offset, ByteView bytes) {
  reserve(offset + bytes.size());
  const auto [first, second] = parts(offset, bytes.size());
  std::ranges::copy(bytes.first(first.size()), first.data());
  std::ranges::copy(bytes.last(second.size()), second.data());
}

void ByteRing::grow(uint32_t total) {
  const uint32_t capacity = std::bit_ceil(total);
  auto bytes = std::make_unique_for_overwrite<uint8_t[]>(capacity);
  if (capacity_ != 0) {
    const auto [first, second] = parts(0, capacity_);
    std::ranges::copy(second, std::ranges::copy(first, bytes.get()).out);
  }
  bytes_ = std::move(bytes);
  capacity_ = capacity;
  front_ = 0;
}

}  // namespace simclock::tcp
