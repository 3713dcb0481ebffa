#pragma once

#include <cstdlib>
#include <memory>
#include <span>

namespace simclock {

// A large buffer of which only the pages that are written count. In a worker, `new` would take it from a guest's arena.
class ScratchBytes {
 public:
  explicit ScratchBytes(size_t size) : bytes_(static_cast<char*>(std::malloc(size)), std::free), size_(size) {
    if (!bytes_) {
      throw std::bad_alloc();
    }
  }

  [[nodiscard]] std::span<char> span() const { return {bytes_.get(), size_}; }

 private:
  std::unique_ptr<char, void (*)(void*)> bytes_;
  size_t size_;
};

}  // namespace simclock
