#pragma once

// The host's store of blocks, for a guest's kernel. A failure of the host ends the worker.

#include "blocks/store.h"

namespace simclock::kernel {

using blocks::BlockId;

// In the descriptor_cache.
inline constexpr uint64_t kOwnerOfPacks = UINT64_MAX - 7;

// Gives a new reference for each whole block of the bytes.
void store_blocks(ByteView bytes, GuestId guest, std::span<BlockId> blocks);
void read_stored_blocks(std::span<const BlockId> blocks, MutableByteView bytes);
void read_part_of_block(BlockId block, size_t offset, MutableByteView bytes);

// One that a checkpoint shares cannot be emptied, and would keep its room for as long as it is open.
void close_removed_packs();

}  // namespace simclock::kernel
