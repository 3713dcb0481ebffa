#pragma once

#include "blocks/block.h"

namespace simclock::blocks {

// Blocks that have the same name are taken to be equal.
struct Name {
  uint64_t low = 0;
  uint64_t high = 0;
  bool operator==(const Name&) const = default;
};

// Guests choose their bytes, and can make two blocks collide under any quick hash whose key is known. So names are made
// with a random key that no guest sees, by four passes of NH (RFC 4418, 5.2.2), each with a key of its own. Whatever
// two blocks are, one key in 2^128 gives them the same four sums.
class NameKey {
 public:
  void draw();

  // Needs AVX2, which every host that runs guests has.
  [[nodiscard]] Name name_of(const uint8_t* block) const { return name_of({block, kBlockBytes}); }
  // Of up to a block's bytes.
  [[nodiscard]] Name name_of(ByteView bytes) const;

 private:
  static constexpr size_t kPasses = 4;
  static constexpr size_t kStepBytes = 64;

  // Each pass begins a step further in.
  alignas(kStepBytes) std::array<uint8_t, kBlockBytes + (kPasses - 1) * kStepBytes> bytes_;
};

}  // namespace simclock::blocks
