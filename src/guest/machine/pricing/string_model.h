#pragma once

#include <cstdint>

#include "guest/machine/layout.h"
#include "guest/machine/pricing/miss_prices.h"
#include "guest/machine/pricing/pieces.h"

namespace simclock::machine {

// Where the lines come from that `rep` strings copy and fill. Samples seldom hold a string, so this sees every long
// one, and nothing else.
class StringModel {
 public:
  // Of bringing them all to the core.
  Work price_of(Range bytes, const MissPrices& prices) {
    Work price = 0;
    // A piece counts for the string that holds its start, so that neighbours do not find it held.
    for (uint64_t piece = (bytes.start + kPieceBytes - 1) / kPieceBytes; piece * kPieceBytes < bytes.end; ++piece) {
      const bool misses_second = second_.lacks(piece);
      const bool misses_last = last_.displaces(piece);
      price += prices.line_streamed_from(!misses_second ? CacheLevel::kSecond
                                         : !misses_last ? CacheLevel::kLast
                                                        : CacheLevel::kMemory);
    }
    return price * static_cast<Work>(kPieceBytes / kLineBytes);
  }

 private:
  static constexpr uint64_t kPieceBytes = 8 * kKiB;

  Pieces<kMiB / kPieceBytes> second_;
  Pieces<32 * kMiB / kPieceBytes> last_;
};

}  // namespace simclock::machine
