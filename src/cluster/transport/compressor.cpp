#include "cluster/transport/compressor.h"

#include <algorithm>

#include "base/compression.h"

namespace simclock::cluster {
namespace {

// The network's cost for a shorter one is nearly all for the message, not for its bytes.
constexpr size_t kShortest = 4096;
constexpr int kLevel = -1;
constexpr int kTimePerWork = 4;
// Messages come in bursts.
constexpr Duration kMostRestSaved = 50ms;

}  // namespace

std::optional<std::string> Compressor::shrink(ByteView message) {
  if (message.size() < kShortest || message.size() > kLongest) {
    return std::nullopt;
  }
  const WallTime began = WallClock::now();
  if (began < rested_at_) {
    return std::nullopt;
  }
  std::string shrunk = compress(as_text(message), kLevel);
  rested_at_ = std::max(rested_at_, began - kMostRestSaved) + kTimePerWork * (WallClock::now() - began);
  return shrunk.size() < message.size() ? std::optional(std::move(shrunk)) : std::nullopt;
}

}  // namespace simclock::cluster
