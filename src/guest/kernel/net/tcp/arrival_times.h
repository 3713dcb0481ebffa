#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"

namespace simclock::kernel {

// When a stream's unread bytes came. Linux joins arriving segments in one buffer until that is full, and a buffer has
// the time of its newest. Places count from the start of the stream.
class ArrivalTimes {
 public:
  void add(uint64_t begin, uint64_t end, Duration realtime) {
    if (buffers_.empty() || buffers_.back().segments == kSegmentsInABuffer || buffers_.back().end != begin) {
      buffers_.push_back({.begin = begin});
    }
    buffers_.back().end = end;
    buffers_.back().realtime = realtime;
    ++buffers_.back().segments;
  }

  // A FIN takes no room, so it always joins the last buffer.
  void add_end(Duration realtime) {
    if (!buffers_.empty()) {
      buffers_.back().realtime = realtime;
    }
  }

  void forget_before(uint64_t place) {
    while (!buffers_.empty() && buffers_.front().end <= place) {
      buffers_.pop_front();
    }
  }

  [[nodiscard]] std::optional<Duration> at(uint64_t place) const {
    const auto found = std::ranges::upper_bound(buffers_, place, {}, &Buffer::end);
    return found != buffers_.end() && found->begin <= place ? std::optional(found->realtime) : std::nullopt;
  }

 private:
  static constexpr int kSegmentsInABuffer = 18;  // Its own bytes, and MAX_SKB_FRAGS more.

  struct Buffer {
    uint64_t begin = 0;
    uint64_t end = 0;
    Duration realtime{};
    int segments = 0;
  };

  std::deque<Buffer> buffers_;
};

}  // namespace simclock::kernel
