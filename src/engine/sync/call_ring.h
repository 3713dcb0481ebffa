#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "base/prefetch.h"
#include "engine/host_engine.h"

namespace simclock::engine {

// The last lines of strace of one worker's guests, in memory that its agent can read even if the worker never comes
// back from a guest. All zeros is an empty one.
class CallRing {
 public:
  void add(GuestId guest, Instant at, ByteView text) {
    const uint64_t number = count_.load(std::memory_order_relaxed);
    Line& line = lines_[number % kLines];
    line.at = at;
    line.guest = guest;
    line.size = std::min(text.size(), line.text.size());
    std::copy_n(text.begin(), line.size, line.text.begin());
    count_.store(number + 1);
  }

  [[nodiscard]] std::vector<TracedCall> of(GuestId guest) const {
    std::vector<TracedCall> calls;
    for (uint64_t number = count_.load(); number-- > 0;) {
      const Line line = lines_[number % kLines];
      std::atomic_thread_fence(std::memory_order_acquire);
      if (count_.load() - number >= kLines) {
        break;  // It has been written over.
      }
      if (line.guest == guest && line.size > 0) {
        calls.push_back({line.at, std::string(line.text.data(), line.size - 1) + '\n'});
      }
    }
    std::ranges::reverse(calls);
    return calls;
  }

 private:
  static constexpr uint64_t kLines = 256;

  struct Line {
    Instant at;
    GuestId guest;
    uint32_t size;
    std::array<char, 496> text;
  };

  alignas(kCacheLine) std::atomic<uint64_t> count_;
  std::array<Line, kLines> lines_;
};

}  // namespace simclock::engine
