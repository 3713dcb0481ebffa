#pragma once

#include <unordered_map>

#include "base/huge_pages.h"
#include "engine/images/patch.h"

namespace simclock::engine {

// What a worker carries from one checkpoint to the next.
struct ImageMemory {
  struct Named {
    std::vector<ChunkSpan> spans;
    uint64_t bytes = 0;
  };

  static constexpr size_t kSpoolBytes = 64 << 20;

  ChunkIndex chunks;
  std::unordered_map<uint64_t, Named> named;  // See ByteSink::write_named.
  // By position. Their packs may have been forgotten since.
  std::unordered_map<GuestId, std::vector<StoredPage>> pages;
  // See NewPacks. On a virtual machine, fresh memory can cost more than compressing does. So it is kept, and a worker's
  // first checkpoint, which would overflow it anyway, does without.
  std::unique_ptr<HugePages> spool;
};

}  // namespace simclock::engine
