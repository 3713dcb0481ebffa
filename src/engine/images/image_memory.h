#pragma once

#include <deque>
#include <unordered_map>

#include "base/file_blocks.h"
#include "engine/images/patch.h"

namespace simclock::engine {

struct StoredStretch {
  Stretch stretch;
  std::vector<ChunkSpan> chunks;  // One for each block with data.
};

// What a worker carries from one checkpoint to the next.
struct ImageMemory {
  ChunkIndex chunks;
  std::unordered_map<uint64_t, std::vector<ChunkSpan>> named;  // See ByteSink::write_named.
  // By position. Their packs may have been forgotten since.
  std::unordered_map<GuestId, std::deque<StoredPage>> pages;
  std::unordered_map<GuestId, std::deque<StoredStretch>> stretches;  // The same, by file and block.
  // The plain bytes of the last checkpoint's new packs, if it was finished.
  std::optional<std::map<std::filesystem::path, uint64_t>> unmeasured_packs;
};

}  // namespace simclock::engine
