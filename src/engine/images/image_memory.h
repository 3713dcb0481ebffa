#pragma once

#include <deque>
#include <unordered_map>

#include "engine/images/patch.h"

namespace simclock::engine {

// What a worker carries from one checkpoint to the next.
struct ImageMemory {
  ChunkIndex chunks;
  std::unordered_map<uint64_t, std::vector<ChunkSpan>> named;  // See ByteSink::write_named.
  // By position. Their packs may have been forgotten since.
  std::unordered_map<GuestId, std::deque<StoredPage>> pages;
  // What restored images had borrowed. The next checkpoint finds out for which pages.
  std::vector<blocks::HeldBlock> restored_blocks;
  uint64_t borrowed_bytes = 0;  // By the last checkpoint.
  // The plain bytes of the last checkpoint's new packs, if it was finished.
  std::optional<std::map<std::filesystem::path, uint64_t>> unmeasured_packs;
};

}  // namespace simclock::engine
