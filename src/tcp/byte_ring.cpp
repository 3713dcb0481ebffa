#include "tcp/byte_ring.h"

#include <utility>

namespace simclock::tcp {

void ByteRing::place(uint32_t offset, ByteView bytes) {
  reserve(offset + bytes.size());
  const auto [first, second] = parts(offset, bytes.size());
  copy_bytes(bytes.first(first.size()), first.data());
  copy_bytes(bytes.last(second.size()), second.data());
}

void ByteRing::grow(uint32_t total) {
  Buffer larger(total);
  if (capacity() != 0) {
    const auto [first, second] = parts(0, capacity());
    copy_bytes(second, copy_bytes(first, larger.data()));
  }
  bytes_ = std::move(larger);
  front_ = 0;
}

}  // namespace simclock::tcp
