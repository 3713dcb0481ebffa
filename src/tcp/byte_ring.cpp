#include "tcp/byte_ring.h"

#include <utility>

namespace simclock::tcp {

void ByteRing::place(uint32_t offset, ByteView bytes) {
  reserve(offset + bytes.size());
  const auto [first, second] = parts(offset, bytes.size());
  copy_bytes(bytes.first(first.size()), first.data());
  copy_bytes(bytes.last(second.size()), second.data());
}

std::array<MutableByteView, 2> ByteRing::parts_of_pages(uint32_t offset, uint32_t count) const {
  if (count == 0) {
    return {};
  }
  auto page = pages_->begin() + (front_ + offset) / BufferPage::kBytes;
  const uint32_t start = (front_ + offset) % BufferPage::kBytes;
  const MutableByteView first(page->data() + start, std::min(count, BufferPage::kBytes - start));
  return {first, first.size() == count ? MutableByteView() : MutableByteView((++page)->data(), count - first.size())};
}

void ByteRing::grow(uint32_t total) {
  constexpr size_t kGrowth = 4;
  constexpr size_t kLargestBlock = BufferPage::kBytes / 2;
  if (!pages_ && total <= kLargestBlock) {
    Buffer larger(std::clamp<size_t>(kGrowth * bytes_.size(), total, kLargestBlock));
    unwind_into(larger.data());
    bytes_ = std::move(larger);
    return;
  }
  if (!pages_) {
    pages_ = std::make_unique<std::deque<BufferPage>>(1);
    unwind_into(pages_->front().data());
    bytes_.reset();
  }
  while (pages_->size() * BufferPage::kBytes < size_t{front_} + total) {
    pages_->emplace_back();
  }
}

void ByteRing::unwind_into(uint8_t* to) {
  if (const ByteView block(bytes_.data(), bytes_.size()); !block.empty()) {
    const size_t start = front_ & (block.size() - 1);
    copy_bytes(block.first(start), copy_bytes(block.subspan(start), to));
  }
  front_ = 0;
}

}  // namespace simclock::tcp
