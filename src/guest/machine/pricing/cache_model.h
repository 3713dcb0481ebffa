#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/hash.h"

namespace simclock::machine {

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
    const bool misses_last = spans_.displaces(address >> kSpanBits);
    return is_near || is_foreseen ? Level::kFirst
           : !misses_second       ? Level::kSecond
           : !misses_last         ? Level::kLast
                                  : Level::kMemory;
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

  // 512 pieces, with the least recently used going first. That a piece is new to the samples does not make it new to
  // the program, so only one that finds no room counts as a miss.
  struct Pieces {
    bool displaces(uint64_t piece) {
      const uint64_t hash = mix64(piece);
      auto& set = sets[hash % sets.size()];
      const auto tag = static_cast<uint16_t>(hash >> 48 | 1);
      auto* found = std::find(set.begin(), set.end() - 1, tag);
      const bool displaced = *found != tag && *found != 0;
      std::copy_backward(set.begin(), found, found + 1);
      set.front() = tag;
      return displaced;
    }
    std::array<std::array<uint16_t, 8>, 64> sets{};
  };

  [[nodiscard]] bool holds_line(uint64_t line) const {
    return lines_[line % lines_.size()] == static_cast<uint32_t>(line);
  }

  std::array<uint32_t, 512> lines_{};
  std::array<Stride, 128> strides_{};
  Pieces pages_;  // 2 MiB.
  Pieces spans_;  // 32 MiB.
};

}  // namespace simclock::machine
