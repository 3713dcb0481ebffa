#pragma once

#include <string>

#include "base/error.h"
#include "base/file_blocks.h"
#include "guest/kernel/files/storage/host_blocks.h"

namespace simclock::testing {

// A guest's image that has the bytes of its files too, and so needs no packs.
class PlainImage final : public ByteSink, public BlockSink, public ByteSource, public BlockSource {
 public:
  explicit PlainImage(std::string bytes = {}) : text(std::move(bytes)) {}

  void write(ByteView bytes) override { text += as_text(bytes); }
  bool has_room_for(uint64_t /*bytes*/) override { return true; }
  void write_blocks(std::span<const uint32_t> blocks, bool /*is_memory*/) override {
    for (blocks::Block bytes; const uint32_t block : blocks) {
      write(bytes_of(block != blocks::kZeros));
      kernel::read_stored_blocks({&block, 1}, bytes);
      write(ByteView(bytes).first(block != blocks::kZeros ? bytes.size() : 0));
    }
  }

  void read(MutableByteView bytes) override {
    ensure(bytes.size() <= unread(), "a restore read more than was saved");
    copy_bytes(as_view(text).subspan(read_, bytes.size()), bytes.data());
    read_ += bytes.size();
  }
  void read_blocks(std::span<uint32_t> blocks) override {
    for (uint32_t& block : blocks) {
      bool has_data = false;
      read(mutable_bytes_of(has_data));
      blocks::Block bytes{};
      read(MutableByteView(bytes).first(has_data ? bytes.size() : 0));
      kernel::store_blocks(bytes, 0, {&block, 1});
    }
  }
  [[nodiscard]] size_t unread() const { return text.size() - read_; }

  std::string text;

 private:
  size_t read_ = 0;
};

}  // namespace simclock::testing
