#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/bytes.h"

namespace simclock {

// Uninitialised room for one stretch of a long stream. Like a Buffer, it is borrowed from the worker while the
// BufferPool lends, and otherwise comes from `new`.
class BufferPage {
 public:
  static constexpr uint32_t kBytes = 64 << 10;

  BufferPage();
  BufferPage(const BufferPage&) = delete;
  BufferPage& operator=(const BufferPage&) = delete;
  ~BufferPage();

  [[nodiscard]] uint8_t* data() const {
    return is_borrowed() ? pool_start_ + place_ * kBytes : reinterpret_cast<uint8_t*>(place_);
  }
  [[nodiscard]] bool is_borrowed() const { return place_ < kMostInPool; }

 private:
  friend class PagePool;
  friend class HeldBytes;

  static constexpr uint32_t kMostInPool = 1 << 18;
  static inline uint8_t* pool_start_ = nullptr;

  uintptr_t place_;  // An address, or a number in the pool, since an arena may point at nothing outside itself.
};

// Some bytes in borrowed pages, which stay as they are until released, even if their borrower gives the pages back.
// So a packet need not carry a copy. It is plain data, and exactly one copy of it must be released.
class HeldBytes {
 public:
  // Nothing unless they are in borrowed pages. The second part is empty, or begins a page as the first ends one.
  // Their borrower may not write to them again.
  static std::optional<HeldBytes> hold(ByteView first, ByteView second);
  void release() const;

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] std::array<ByteView, 2> parts() const {
    const size_t first = std::min<size_t>(size_, BufferPage::kBytes - offset_);
    return {ByteView(BufferPage::pool_start_ + size_t{page_} * BufferPage::kBytes + offset_, first),
            ByteView(BufferPage::pool_start_ + size_t{next_page_} * BufferPage::kBytes, size_ - first)};
  }

 private:
  uint32_t page_ = 0;
  uint32_t next_page_ = 0;
  uint16_t offset_ = 0;
  uint16_t size_ = 0;
};

// The BufferPool's pages. They are all of one size and never move, so a checkpoint can take them from where they are.
class PagePool {
 public:
  using Choice = std::function<bool(const void* borrower)>;

  static void save(const Choice& is_chosen, ByteSink& image);
  // The borrowers are back at their addresses, and get new pages.
  static void restore(ByteSource& image);
  // Moves their bytes into memory from `new`.
  static void recall(const Choice& is_chosen);
  // Takes back the pages of borrowers that will never be used or destroyed.
  static void reclaim(const Choice& is_chosen);

  // Lent or held.
  static size_t pages_in_use();

 private:
  friend class BufferPool;

  static void prepare();
  static void shrink();
};

}  // namespace simclock
