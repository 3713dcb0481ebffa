#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>

#include "base/error.h"

namespace simclock::calibration {

inline constexpr size_t kPageBytes = 4096;

// Untouched memory in small pages, as guests have.
class AnonymousMemory {
 public:
  explicit AnonymousMemory(size_t size)
      : size_(size), start_(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
    if (start_ == MAP_FAILED) {
      throw_errno("mapping memory");
    }
    madvise(start_, size, MADV_NOHUGEPAGE);
  }
  AnonymousMemory(const AnonymousMemory&) = delete;
  ~AnonymousMemory() { munmap(start_, size_); }

  [[nodiscard]] uint8_t* data() const { return static_cast<uint8_t*>(start_); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] int64_t pages() const { return static_cast<int64_t>(size_ / kPageBytes); }
  void touch() const {
    for (size_t offset = 0; offset < size_; offset += kPageBytes) {
      static_cast<volatile uint8_t*>(start_)[offset] = 0;
    }
  }

 private:
  size_t size_;
  void* start_;
};

}  // namespace simclock::calibration
