#pragma once

#include <algorithm>
#include <cstdint>

#include "guest/kernel/files/disk/pages.h"

namespace simclock::kernel {

// Follows the reads of one open file. While they are in sequence it stays a window ahead, and the window doubles.
class ReadAhead {
 public:
  static constexpr uint32_t kUsualWindow = 32;  // Linux's 128 KiB.

  // 0 turns it off.
  void set_largest_window(uint32_t pages) { largest_window_ = pages; }

  // What to fetch besides `wanted`, which lies in `file`.
  Pages after(Pages wanted, Pages file) {
    const bool in_sequence = wanted.first == file.first || (wanted.first >= last_.first && wanted.first <= last_.end);
    if (!in_sequence || wanted.first < last_.first) {
      window_ = 0;
      fetched_until_ = 0;
    }
    last_ = wanted;
    if (!in_sequence || largest_window_ == 0 || wanted.end + window_ <= fetched_until_) {
      return {};
    }
    // Linux lets a large read have a window of its own size.
    constexpr uint64_t kLargestRequest = 256;
    const uint64_t largest = std::max<uint64_t>(largest_window_, std::min(wanted.count(), kLargestRequest));
    window_ = static_cast<uint32_t>(std::min(std::max(uint64_t{2} * window_, 4 * wanted.count()), largest));
    const uint64_t first = std::max(fetched_until_, wanted.end);
    fetched_until_ = first + window_;
    return file.within({first, fetched_until_});
  }

 private:
  Pages last_{~uint64_t{0}, 0};
  uint64_t fetched_until_ = 0;
  uint32_t window_ = 0;
  uint32_t largest_window_ = kUsualWindow;
};

}  // namespace simclock::kernel
