#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "base/hash.h"

namespace simclock::machine {

// Holds pieces of memory, with the least recently used going first.
template <size_t kCount>
class Pieces {
 public:
  enum class Finding : uint8_t { kHeld, kRoom, kNoRoom };

  Finding see(uint64_t piece) {
    const uint64_t hash = mix64(piece);
    auto& set = sets_[hash % sets_.size()];
    const auto tag = static_cast<uint16_t>(hash >> 48 & ~kSightings);
    const auto matches = [tag](uint16_t entry) { return entry != 0 && (entry & ~kSightings) == tag; };
    auto* found = std::find_if(set.begin(), set.end() - 1, matches);
    const Finding finding = matches(*found) ? Finding::kHeld : *found == 0 ? Finding::kRoom : Finding::kNoRoom;
    const int sightings = finding == Finding::kHeld ? std::min((*found & kSightings) + 1, kSightings) : 1;
    --by_sightings_[*found & kSightings];
    ++by_sightings_[sightings];
    std::copy_backward(set.begin(), found, found + 1);
    set.front() = tag | sightings;
    return finding;
  }
  // That data is new to the samples does not make it new to the program. So it is a miss only if it finds no room, or
  // if the program's data evidently would not.
  bool displaces(uint64_t piece) {
    const Finding finding = see(piece);
    return finding == Finding::kNoRoom || (finding == Finding::kRoom && unseen_pieces() > 2 * kCount);
  }
  // Hot code is small enough for the first samples to bring in.
  bool lacks(uint64_t piece) { return see(piece) != Finding::kHeld; }
  [[nodiscard]] size_t room() const { return by_sightings_[0]; }

 private:
  static constexpr size_t kWays = 8;

  // An entry's low bits count how often it has been seen, as far as they can.
  static constexpr int kSightings = 3;

  // Chao's estimate: the fewer that have been seen twice, beside those seen once, the more there must be.
  [[nodiscard]] size_t unseen_pieces() const {
    return by_sightings_[1] * by_sightings_[1] / (2 * (by_sightings_[2] + 1));
  }

  std::array<std::array<uint16_t, kWays>, kCount / kWays> sets_{};
  std::array<size_t, kSightings + 1> by_sightings_{kCount};
};

}  // namespace simclock::machine
