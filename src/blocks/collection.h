#pragma once

#include <set>
#include <vector>

#include "blocks/block.h"

namespace simclock::blocks {

struct PackUse {
  PackNumber number = 0;
  uint32_t writer = 0;
  uint32_t written = 0;  // Blocks.
  uint32_t live = 0;
  bool is_thinned = false;  // Many of its blocks are now found in another host's pack.
  bool is_foreign = false;  // This host has to keep it anyway, as a copy.
  bool is_shared = false;   // A checkpoint has it too, so its waste cannot be taken back now.
};

struct CollectionLimits {
  double most_stored_for_each_used = 0;
  uint32_t full_pack = 0;  // Its slots.
  size_t most_small_packs = 0;
};

// The packs whose live blocks should now move into one new pack, if any.
std::vector<PackNumber> choose_packs_to_empty(std::vector<PackUse> packs, const CollectionLimits& limits);

// The packs that a checkpoint should have without their dead blocks. The heirs of shared ones take spare room.
std::set<PackNumber> choose_packs_for_heirs(std::vector<PackUse> packs, uint64_t spare_blocks);

}  // namespace simclock::blocks
