#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace simclock::cluster {

// Shrinks the messages that one thread sends, where that is worth its time. It takes at most a quarter of that time,
// so that a thread with much to send does not become the bottleneck.
class Compressor {
 public:
  static constexpr size_t kLongest = 4 << 20;

  // Nothing if the message should go as it is.
  std::optional<std::string> shrink(ByteView message);

 private:
  WallTime rested_at_;
};

}  // namespace simclock::cluster
