#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace simclock::engine {

// When each of a fixed set of guests next wakes, and which is first: a tournament tree.
class WakeQueue {
 public:
  struct Entry {
    Instant at = kNever;
    uint32_t guest = 0;
  };

  explicit WakeQueue(size_t guests) : leaves_(std::bit_ceil(guests)), nodes_(2 * leaves_) {}

  [[nodiscard]] const Entry& first() const { return nodes_[1]; }
  [[nodiscard]] Instant at(uint32_t guest) const { return nodes_[leaves_ + guest].at; }

  // The first of the others.
  [[nodiscard]] Entry first_but(uint32_t guest) const {
    Entry best;
    for (size_t node = leaves_ + guest; node > 1; node /= 2) {
      best = nodes_[node ^ 1].at < best.at ? nodes_[node ^ 1] : best;
    }
    return best;
  }

  void set(uint32_t guest, Instant at) {
    size_t node = leaves_ + guest;
    nodes_[node] = {at, guest};
    // With no branch, and without reading back what it has just written.
    for (; node > 1; node /= 2) {
      const Entry& rival = nodes_[node ^ 1];
      guest ^= (guest ^ rival.guest) & -static_cast<uint32_t>(rival.at < at);
      at = std::min(at, rival.at);
      nodes_[node / 2] = {at, guest};
    }
  }

 private:
  size_t leaves_;
  std::vector<Entry> nodes_;
};

}  // namespace simclock::engine
