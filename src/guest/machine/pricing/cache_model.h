#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/hash.h"
#include "guest/machine/pricing/pieces.h"
#include "guest/machine/pricing/stream_model.h"

namespace simclock::machine {

// Where a load would find its data. Samples could never fill a cache of real size line by line, so the outer levels
// hold much larger pieces: they show how widely a program's accesses are spread.
class CacheModel {
 public:
  using Level = CacheLevel;
  struct Finding {
    Level level = Level::kFirst;
    // Where the prefetcher had to fetch the line from, so that the load finds it in the first cache.
    StreamModel::Line streamed;
  };

  void begin_run(Work now) {
    streams_.begin_run(now);
    spans_let_off_ = 0;
  }
  // Whether this run has met many spans for the first time, and too few so far to tell that they cannot all be held.
  [[nodiscard]] bool is_in_doubt() const { return spans_let_off_ >= kSpansOfADoubt; }
  [[nodiscard]] bool is_learning() const { return streams_.is_learning(); }

  Finding see(uint64_t instruction, uint64_t address) {
    const uint64_t line = address >> kLineBits;
    // No two accesses of a short loop share an entry, as some would with a hash, depending on where it was loaded.
    const bool is_foreseen = strides_[instruction / 2 % strides_.size()].follows(address);
    if (holds_line(line)) {
      return {};
    }
    const bool is_near = holds_line(line - 1) || holds_line(line + 1);
    lines_[line % lines_.size()] = static_cast<uint32_t>(line);
    const bool misses_second = pages_.displaces(address >> kPageBits);
    const size_t room = spans_.room();
    const bool displaces = spans_.displaces(address >> kSpanBits);
    spans_let_off_ += !displaces && spans_.room() < room ? 1 : 0;
    const bool misses_last = displaces && scattered_lines_.lacks(line);
    if (is_near || is_foreseen) {
      return {.streamed = streams_.see(address)};
    }
    return {!misses_second ? Level::kSecond : !misses_last ? Level::kLast : Level::kMemory};
  }

  // The same for an instruction. Code that is spread over more pages than the TLB holds is also more than the
  // predictors and the second cache keep, beside the kernel's and other processes'.
  Level fetch(uint64_t address) {
    const uint64_t line = address >> kLineBits;
    if (std::exchange(last_code_line_, line) == line || !code_lines_.lacks(line)) {
      return Level::kFirst;
    }
    return code_pages_.lacks(address >> kPageBits) ? Level::kLast : Level::kSecond;
  }

 private:
  static constexpr int kLineBits = 6, kPageBits = 12, kSpanBits = 16;
  static constexpr uint32_t kSpansOfADoubt = 4;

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
  std::array<Stride, 256> strides_{};
  Pieces<512> pages_;             // 2 MiB.
  Pieces<512> spans_;             // 32 MiB.
  Pieces<4096> scattered_lines_;  // Few lines fit any cache, however many spans they lie in.
  uint32_t spans_let_off_ = 0;
  StreamModel streams_;
  uint64_t last_code_line_ = 0;
  Pieces<512> code_lines_;
  Pieces<64> code_pages_;
};

}  // namespace simclock::machine
