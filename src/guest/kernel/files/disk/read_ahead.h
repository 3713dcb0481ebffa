#pragma once

#include <cstdint>
#include <vector>

#include "guest/kernel/files/disk/page_cache.h"

namespace simclock::kernel {

// Follows the reads of one open file, which may be several sequences taking turns. It stays a window ahead of each, and
// the window doubles.
class ReadAhead {
 public:
  static constexpr uint32_t kUsualWindow = 32;  // Linux's 128 KiB.

  // 0 turns it off.
  void set_largest_window(uint32_t pages) { largest_window_ = pages; }

  // What to fetch besides `wanted`, which lies in `file`.
  Pages after(Pages wanted, Pages file);
  // For a read that `after` has nothing for. A sequence that it has forgotten still shows in the cache.
  [[nodiscard]] Pages after_cached_run(Pages wanted, Pages file, const PageCache& cache) const;

 private:
  struct Sequence {
    Pages last;
    uint64_t fetched_until = 0;
    uint32_t window = 0;
  };

  std::vector<Sequence> sequences_;  // The one that was read last is first.
  uint32_t largest_window_ = kUsualWindow;
};

}  // namespace simclock::kernel
