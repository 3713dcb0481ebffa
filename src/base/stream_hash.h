#pragma once

#include "base/hash.h"

namespace simclock {

// hash64 of a stream, so far.
class StreamHash {
 public:
  StreamHash() { XXH3_64bits_reset(&state_); }

  void add(ByteView bytes) { XXH3_64bits_update(&state_, bytes.data(), bytes.size()); }

  [[nodiscard]] uint64_t length() const { return state_.totalLen; }
  [[nodiscard]] uint64_t value() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_{};
};

}  // namespace simclock
