#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/hash.h"

namespace simclock {

// A repeatable stream, keyed by the run's seed and its owner's name, so that adding a guest or link disturbs no other.
// Its whole state is one word, which keeps a port small and a checkpoint a plain copy.
class Random {
 public:
  Random() = default;
  Random(uint64_t seed, std::string_view name) : state_(hash64(as_view(name), seed)) {}

  uint64_t next() { return mix64(state_ += 0x9e3779b97f4a7c15); }

  // In [0, bound).
  uint64_t below(uint64_t bound) { return static_cast<uint64_t>((static_cast<__uint128_t>(next()) * bound) >> 64); }

  bool chance(double probability) { return static_cast<double>(next() >> 11) * 0x1p-53 < probability; }

  void fill(MutableByteView bytes) {
    for (size_t done = 0; done < bytes.size(); done += sizeof(uint64_t)) {
      const uint64_t word = next();
      std::memcpy(bytes.data() + done, &word, std::min(sizeof word, bytes.size() - done));
    }
  }

 private:
  uint64_t state_ = 0;
};

}  // namespace simclock
