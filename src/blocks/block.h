#pragma once

// How the blocks of guests' files are known. See docs/internals/blocks.md.

#include <array>
#include <cstdint>

#include "base/block_sum.h"

namespace simclock::blocks {

inline constexpr size_t kBlockBytes = kSummedBytes;
using Block = std::array<uint8_t, kBlockBytes>;

// A block within one Store, for as long as anything refers to it.
using BlockId = uint32_t;
inline constexpr BlockId kZeros = 0;

// A pack has the same id on every host. Its number holds within one Store, and is used again once the pack has gone.
using PackId = uint64_t;
using PackNumber = uint32_t;

// An id begins with the number of the host that made the pack, and the rest is random.
inline constexpr unsigned kHostBits = 10;
constexpr uint32_t host_of(PackId pack) { return pack >> (64 - kHostBits); }

// A pack's number and a slot in it. No pack has the number 0.
using Place = uint32_t;
inline constexpr Place kNowhere = 0;
inline constexpr unsigned kSlotBits = 13;
inline constexpr uint32_t kMostSlots = 1 << kSlotBits;

constexpr Place place_at(PackNumber pack, uint32_t slot) { return pack << kSlotBits | slot; }
constexpr PackNumber pack_of(Place place) { return place >> kSlotBits; }
constexpr uint32_t slot_of(Place place) { return place % kMostSlots; }

}  // namespace simclock::blocks
