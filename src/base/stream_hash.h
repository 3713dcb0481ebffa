#pragma once

#include "base/hash.h"
#include "base/hash_avx2.h"

namespace simclock {

// hash64 of a stream, so far.
class StreamHash {
 public:
  StreamHash() { XXH3_64bits_reset(&state_); }

  void add(ByteView bytes) {
    if (__builtin_cpu_supports("avx2")) {
      add_with_avx2(state_, bytes.data(), bytes.size());
    } else {
      XXH3_64bits_update(&state_, bytes.data(), bytes.size());
    }
  }

  [[nodiscard]] uint64_t length() const { return state_.totalLen; }
  [[nodiscard]] uint64_t value() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_{};
};

}  // namespace simclock
