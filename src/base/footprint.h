#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "base/prefetch.h"

namespace simclock {

// A short list of the memory that some work is likely to touch. Following pointers through cold objects costs one
// cache miss after another; asking for them all at once costs little more than one.
class Footprint {
 public:
  void clear() { count_ = 0; }

  // Stretches beyond the list's size are left out.
  void add(const void* start, size_t bytes) {
    const auto address = reinterpret_cast<uint64_t>(start);
    if (start != nullptr && count_ < stretches_.size()) {
      stretches_[count_++] = address << kSizeBits | std::min(bytes, kLargestStretch);
    }
  }
  void add_between(const void* start, const void* end) {
    add(start, static_cast<const char*>(end) - static_cast<const char*>(start));
  }
  template <class T>
  void add(const T& object) {
    add(&object, sizeof object);
  }

  void prefetch() const {
    for (size_t index = 0; index < count_; ++index) {
      simclock::prefetch(reinterpret_cast<const void*>(stretches_[index] >> kSizeBits),
                         stretches_[index] & kLargestStretch);
    }
  }

 private:
  static constexpr int kSizeBits = 12;
  static constexpr size_t kLargestStretch = (1 << kSizeBits) - 1;

  size_t count_ = 0;
  std::array<uint64_t, 31> stretches_{};
};

}  // namespace simclock
