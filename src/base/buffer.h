#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>

namespace simclock {

// Uninitialised room for bytes on their way through a guest's kernel. It is borrowed from the worker's pool if that is
// lending, and otherwise comes from `new`. A borrowed one may move between grants and at a fork, so keep no pointer
// into it.
class Buffer {
 public:
  Buffer() = default;
  // Rounds up to a power of two.
  explicit Buffer(size_t least_size);
  Buffer(Buffer&& other) noexcept { take(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    reset();
    take(other);
    return *this;
  }
  ~Buffer() { reset(); }

  [[nodiscard]] uint8_t* data() const { return reinterpret_cast<uint8_t*>(uintptr_t{address_}); }
  [[nodiscard]] size_t size() const { return (size_t{1} << order_) & ~size_t{1}; }
  [[nodiscard]] bool is_borrowed() const { return is_borrowed_; }
  void reset() {
    if (address_ != 0) {
      release();
    }
  }

 private:
  friend class BufferPool;

  void take(Buffer& other);
  void release();
  void point_at(uint8_t* data) { address_ = reinterpret_cast<uintptr_t>(data); }

  // In one word, since every connection has two.
  uintptr_t address_ : 48 = 0;
  uint8_t order_ = 0;  // The logarithm of the size, or 0 for none.
  bool is_borrowed_ = false;
};

// The blocks that all of a worker's guests share. One that a guest has just given back is still in the cache for the
// next, and a burst is served from huge pages, with no fault for each small page.
// Only the worker's own process can see them, and no checkpoint holds them, so loans can be recalled.
class BufferPool {
 public:
  // It lends no more than this in Buffers.
  static constexpr size_t kCapacity = size_t{256} << 20;

  // While one exists, the pool lends if it may.
  class Lending {
   public:
    explicit Lending(bool may_lend) { is_lending_ = may_lend; }
    Lending(const Lending&) = delete;
    ~Lending() { stop_lending(); }
  };
  static void stop_lending() { is_lending_ = false; }
  static bool is_lending() { return is_lending_; }

  // Once for each worker. Until then it has nothing to lend.
  static void prepare();
  // Moves the bytes of each Buffer whose own address is chosen into memory from `new`.
  static void recall(const std::function<bool(const void*)>& is_chosen);
  // If most of the pool is spare, moves the loans to its start and gives the rest back to the host.
  static void shrink();
  // Lent or spare.
  static size_t cut_bytes();

 private:
  static inline bool is_lending_ = false;
};

}  // namespace simclock
