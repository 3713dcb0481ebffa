#include "guest/kernel/files/tree/lent_bytes.h"

#include <algorithm>

namespace simclock::kernel {

ByteView LentBytes::view() {
  if (is_linked()) {
    std::ranges::fill(bytes_, 0);
    if (offset_ < file_.size()) {
      file_.read(offset_, MutableByteView(bytes_).first(std::min(bytes_.size(), file_.size() - offset_)));
    }
  }
  return bytes_;
}

std::shared_ptr<LentBytes> Loans::add(const Contents& file, uint64_t offset, size_t size) {
  auto bytes = std::make_shared<LentBytes>(file, offset, size);
  lent_.push_back(*bytes);
  return bytes;
}

void Loans::end(Pages pages) {
  for (auto next = lent_.begin(); next != lent_.end();) {
    if (LentBytes& bytes = *next++; !bytes.pages().within(pages).empty()) {
      bytes.view();
      bytes.unlink();
    }
  }
}

}  // namespace simclock::kernel
