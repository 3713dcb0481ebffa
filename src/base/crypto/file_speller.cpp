#include "base/crypto/file_speller.h"

#include <utility>

#include "base/content_id.h"

namespace simclock {

void FileSpeller::add(uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const size_t inside = offset % kSummedBytes;
    if (open_offset_ != offset - inside) {
      close_block();
    }
    size_t length = bytes.size() - bytes.size() % kSummedBytes;
    if (inside == 0 && length > 0) {
      add_blocks(offset, bytes.first(length));
    } else {
      length = std::min(bytes.size(), kSummedBytes - inside);
      open_offset_ = offset - inside;
      open_.resize(kSummedBytes);
      copy_bytes(bytes.first(length), &open_[inside]);
    }
    offset += length;
    bytes = bytes.subspan(length);
  }
}

void FileSpeller::add_blocks(uint64_t offset, ByteView blocks) {
  for (size_t start = 0, end = 0; start < blocks.size(); start = end += kSummedBytes) {
    while (end < blocks.size() && !is_all_zeros(blocks.subspan(end, kSummedBytes))) {
      end += kSummedBytes;
    }
    if (start == end) {
      continue;
    }
    hash_(blocks.subspan(start, end - start));
    if (!edges_.empty() && edges_.back() == offset + start) {
      edges_.back() = offset + end;
    } else {
      edges_.insert(edges_.end(), {offset + start, offset + end});
    }
  }
}

void FileSpeller::close_block() {
  if (const auto offset = std::exchange(open_offset_, std::nullopt)) {
    add_blocks(*offset, open_);
    open_.clear();
  }
}

// The counts come last, so that the spelling can be read in only one way, from its end.
void FileSpeller::finish(uint64_t size) {
  close_block();
  edges_.insert(edges_.end(), {edges_.size(), size});
  hash_({reinterpret_cast<const uint8_t*>(edges_.data()), edges_.size() * sizeof(uint64_t)});
}

}  // namespace simclock
