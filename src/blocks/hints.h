#pragma once

#include <atomic>
#include <functional>

#include "blocks/name.h"

namespace simclock::blocks {

// Guesses that help a checkpoint to find guests' memory in a Store. They take no lock, and a new one may push out any
// other. It begins as zeros.
class Hints {
 public:
  // Programs keep their files' bytes at any address. So each block is also known by its first anchor: a place that is
  // chosen by the bytes there, and so can be found again wherever they lie. Both need AVX2.
  void note_block(const uint8_t* block);
  // Offers each offset at which the page may begin within a block that was noted, until one is taken.
  bool try_shifts(const uint8_t* page, const std::function<bool(uint32_t shift)>& take) const;

  // Only such pages are counted, which keeps the table small.
  static bool is_sample(const Name& name) { return name.high >> 60 == 0; }
  // Returns whether another writer has noted it before.
  bool note_sample(const Name& name, uint32_t writer);

 private:
  std::array<std::atomic<uint32_t>, 1 << 20> anchors_;  // A tag, and the offset in its block.
  std::array<std::atomic<uint32_t>, 1 << 18> samples_;  // A tag, and the writer.
};

}  // namespace simclock::blocks
