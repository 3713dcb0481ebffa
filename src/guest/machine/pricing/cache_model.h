#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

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

// Where a load would find its data. Samples could never fill a cache of real size line by line, so the outer levels
// hold much larger pieces: they show how widely a program's accesses are spread.
class CacheModel {
 public:
  enum class Level : uint8_t { kFirst, kSecond, kLast, kMemory };

  Level see(uint64_t instruction, uint64_t address) {
    const uint64_t line = address >> kLineBits;
    const bool is_near = holds_line(line) || holds_line(line - 1) || holds_line(line + 1);
    const bool is_foreseen = strides_[mix64(instruction) % strides_.size()].follows(address);
    if (holds_line(line)) {
      return Level::kFirst;
    }
    lines_[line % lines_.size()] = static_cast<uint32_t>(line);
    const bool misses_second = pages_.displaces(address >> kPageBits);
    const bool misses_last = spans_.displaces(address >> kSpanBits) && scattered_lines_.lacks(line);
    return is_near || is_foreseen ? Level::kFirst
           : !misses_second       ? Level::kSecond
           : !misses_last         ? Level::kLast
                                  : Level::kMemory;
  }

  // The same for an instruction. Code that is spread over more pages than the TLB holds is also more than the
  // predictors and the second cache keep, beside the kernel's and other processes'.
  Level fetch(uint64_t address) {
    if (!code_lines_.lacks(address >> kLineBits)) {
      return Level::kFirst;
    }
    return code_pages_.lacks(address >> kPageBits) ? Level::kLast : Level::kSecond;
  }

 private:
  static constexpr int kLineBits = 6, kPageBits = 12, kSpanBits = 16;

  struct Stride {
    bool follows(uint64_t address) {
      const uint32_t step = static_cast<uint32_t>(address) - std::exchange(last, static_cast<uint32_t>(address));
      return std::exchange(last_step, step) == step;
    }
    uint32_t last = 0;
    uint32_t last_step = 0;
  };

  [[nodiscard]] bool holds_line(uint64_t line) const {
    return lines_[line % lines_.size()] == static_cast<uint32_t>(line);
  }

  std::array<uint32_t, 512> lines_{};
  std::array<Stride, 128> strides_{};
  Pieces<512> pages_;             // 2 MiB.
  Pieces<512> spans_;             // 32 MiB.
  Pieces<4096> scattered_lines_;  // Few lines fit any cache, however many spans they lie in.
  Pieces<512> code_lines_;
  Pieces<64> code_pages_;
};

}  // namespace simclock::machine
