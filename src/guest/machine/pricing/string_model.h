#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "guest/machine/layout.h"
#include "guest/machine/pricing/miss_prices.h"
#include "guest/machine/pricing/pieces.h"

namespace simclock::machine {

// Where the lines come from that `rep` strings copy and fill. Samples seldom hold a string, so this sees every long
// one, and nothing else.
class StringModel {
 public:
  // A fill has no source.
  Work price_of(Range source, Range destination, const MissPrices& prices) {
    const Work loading = price_of_stream(source, 1, prices);
    // Memory is slower for one stream of stores than for each of a copy's two: a fill takes nearly as long as a copy.
    return loading + price_of_stream(destination, source.empty() ? 2 : 1, prices);
  }

 private:
  static constexpr uint64_t kPieceBytes = 8 * kKiB;

  // Of bringing them all to the core.
  Work price_of_stream(Range bytes, Work turns_at_memory, const MissPrices& prices) {
    // A piece counts for the string that holds its start, so that neighbours do not find it held.
    const uint64_t first = (bytes.start + kPieceBytes - 1) / kPieceBytes;
    const uint64_t end = (bytes.end + kPieceBytes - 1) / kPieceBytes;
    if (first == end) {
      return 0;
    }
    const bool is_foreseen = std::ranges::find(latest_ends_, first) != latest_ends_.end();
    std::shift_left(latest_ends_.begin(), latest_ends_.end(), 1);
    latest_ends_.back() = end;
    Work price = 0;
    for (uint64_t piece = first; piece < end; ++piece) {
      const CacheLevel source = source_of(piece);
      const Work turns = source == CacheLevel::kMemory ? turns_at_memory : 1;
      price += turns * prices.line_streamed_from(source) * static_cast<Work>(kPieceBytes / kLineBytes);
      price += piece == first && source == CacheLevel::kMemory && !is_foreseen ? prices.memory : 0;
    }
    return price;
  }

  CacheLevel source_of(uint64_t piece) {
    const bool misses_second = second_.lacks(piece);
    const bool misses_last = last_.displaces(piece);
    return !misses_second ? CacheLevel::kSecond : !misses_last ? CacheLevel::kLast : CacheLevel::kMemory;
  }

  Pieces<kMiB / kPieceBytes> second_;
  Pieces<32 * kMiB / kPieceBytes> last_;
  // The prefetcher has run on from these. A string that begins elsewhere waits for its first line.
  std::array<uint64_t, 4> latest_ends_{};
};

}  // namespace simclock::machine
