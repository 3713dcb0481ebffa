#pragma once

// Where everything lies in a host process. From the bottom up:
//
//   low memory   a fixed-address executable, except in the worker, where each lies in its slot's annex
//   0x60200000   the tables that translated code only reads
//   0xef000000   translated code
//   5.5 GiB      the tables that it writes, then the worker's code, data and heap
//   64 GiB       nothing, but for a process that roams
//   1 TiB        the annexes
//   below 4 TiB  the packed arenas
//   4 TiB        the slots, unevenly spaced. In each: the break, mappings, the stack, the vDSO and the arena, with gaps
//                After each, its yard
//   124 TiB      the worker's own mappings and stack
//
// Truncated pointers and small numbers lead into the first 4 GiB, so nothing of ours can be written there.

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/huge_pages.h"
#include "guest/guest.h"

namespace simclock::machine {

inline constexpr uint64_t kPageSize = 4096;
inline constexpr uint64_t kLongestInstruction = 15;
inline constexpr uint64_t kKiB = uint64_t{1} << 10;
inline constexpr uint64_t kMiB = uint64_t{1} << 20;
inline constexpr uint64_t kGiB = uint64_t{1} << 30;
inline constexpr uint64_t kHugePageSize = HugePages::kPageBytes;

// Linux gives no process an address past this.
inline constexpr uint64_t kUserAddressLimit = (uint64_t{1} << 47) - kPageSize;

// The memory that a guest is told it has.
inline constexpr uint64_t kGuestRamBytes = 16 * kGiB;
// A process's mappings. Its host process needs some of its own, within the usual vm.max_map_count.
inline constexpr size_t kMaxRegions = 64000;

constexpr uint64_t page_floor(uint64_t address) { return address & ~(kPageSize - 1); }
constexpr uint64_t page_ceil(uint64_t address) { return page_floor(address + kPageSize - 1); }
constexpr bool is_page_aligned(uint64_t address) { return address % kPageSize == 0; }

// Where the running guest's low memory is, in this process. All copies of a fixed-address program want the same
// addresses, so the worker has each one's *displaced*, and whatever reaches it adds the distance.
struct LowMemory {
  static constexpr uint64_t kReach = 2 * kGiB;

  uint64_t annex = 0;  // Machine::Scope sets it.
  bool in_place = false;

  [[nodiscard]] uint64_t displacement() const { return in_place ? 0 : annex; }
};
inline LowMemory low_memory;

// Where a guest's address is on the host. This and Range::data are the only ways from one to the other.
inline uint64_t host_address(uint64_t address) {
  return address < LowMemory::kReach ? address + low_memory.displacement() : address;
}
inline uint8_t* host_pointer(uint64_t address) { return reinterpret_cast<uint8_t*>(host_address(address)); }

struct Range {
  uint64_t start = 0;
  uint64_t end = 0;

  [[nodiscard]] constexpr uint64_t size() const { return end - start; }
  [[nodiscard]] constexpr bool empty() const { return start >= end; }
  [[nodiscard]] constexpr bool contains(uint64_t address) const { return address - start < size(); }
  [[nodiscard]] constexpr bool contains(uint64_t address, uint64_t length) const {
    return address - start <= size() && length <= end - address;
  }
  [[nodiscard]] constexpr Range within(Range other) const {
    return {start > other.start ? start : other.start, end < other.end ? end : other.end};
  }
  [[nodiscard]] uint8_t* data() const { return host_pointer(start); }
};

inline constexpr Range kAllAddresses{0, kUserAddressLimit};
inline constexpr uint64_t kProgramBytes = 52 * kGiB;
inline constexpr Range kAllSlots{4096 * kGiB, 124 * (1024 * kGiB)};
inline constexpr uint64_t kArenaBytes = 8 * kGiB - 2 * kMiB;
// A guest's kernel starts in a small arena that lies next to other guests', so that a few huge pages hold a worker's
// all. The odd size keeps their like objects out of the same sets of the cache.
inline constexpr uint64_t kPackedArenaBytes = 644 * kKiB;
inline constexpr Range kPackedArenas{kAllSlots.start - 2 * kGiB, kAllSlots.start};
static_assert(guest::kSlotCount * kPackedArenaBytes <= kPackedArenas.size());
inline constexpr Range kSlotsAndPackedArenas{kPackedArenas.start, kAllSlots.end};
inline constexpr Range kBelowArenas{64 * kGiB, kPackedArenas.start};
inline constexpr Range kAnnexes{1024 * kGiB, kBelowArenas.end};
inline constexpr Range kGuestsHighAddresses{kBelowArenas.start, kAllSlots.end};
inline constexpr uint64_t kVdsoBytes = 2 * kPageSize;
// A guest may read its vDSO, and the Fence must tell that from its arena. vdso.lds knows this.
inline constexpr uint64_t kGapAfterVdso = 516 * kMiB;

inline constexpr Range kLowMemory{0x10000, 0x60000000};
inline constexpr Range kDisplaced{0, LowMemory::kReach};
// Translated code has 32-bit addresses. It indexes the lookups by a signed 32-bit address, and reaches the tables and
// the worker's data by a signed 32-bit distance. Those lie just past where a carry out of a low address leads.
inline constexpr Range kLookups{0x60200000, 0x60600000};
inline constexpr Range kTranslations{0xef000000, 0xfec00000};
inline constexpr Range kTables{0x1'6000'0000, 0x1'6020'0000};
inline constexpr Range kReturnStops{kTables.end, kTables.end + 256 * kKiB};

// How much the host has mapped of a space. A guest cannot tell the last two apart.
enum class Reach : uint8_t {
  kSlot,
  // It roams, but only for one shared mapping of a file, as LMDB's of 1 TiB is. That starts in its yard, and what lies
  // further is past the file's end. So the host maps no more than the yard, and the space can stay in the worker.
  kYard,
  kAnywhere,  // It needs a host process of its own.
};

class Slot {
 public:
  explicit constexpr Slot(uint32_t number)
      : base_(kFirstBase + number / kGroupSize * kGroupStride + number % kGroupSize * kStride),
        arena_(base_ + kArenaOffsets[number % kGroupSize] + kHugePageSize) {}
  // The address is in a slot, or in a packed arena.
  static constexpr Slot holding(uint64_t address) {
    return Slot(address < kAllSlots.start ? (address - kPackedArenas.start) / kPackedArenaBytes : number_at(address));
  }

  [[nodiscard]] constexpr uint32_t number() const { return number_at(base_); }
  [[nodiscard]] constexpr Range whole() const { return {base_, arena().end}; }
  [[nodiscard]] constexpr Range arena() const { return {arena_, arena_ + kArenaBytes}; }
  [[nodiscard]] constexpr Range packed_arena() const {
    const uint64_t start = kPackedArenas.start + number() * kPackedArenaBytes;
    return {start, start + kPackedArenaBytes};
  }
  [[nodiscard]] constexpr Range vdso() const { return {arena_ - kGapAfterVdso - kVdsoBytes, arena_ - kGapAfterVdso}; }
  // Where the worker has its low memory.
  [[nodiscard]] Range annex() const;
  // The start of its surroundings, where the worker has nothing else. See Reach.
  [[nodiscard]] constexpr Range yard() const { return {whole().end, whole().end + kYardBytes}; }
  // What the guest may map and unmap.
  [[nodiscard]] constexpr Range user() const { return {base_, base_ + kProgramBytes - kPageSize}; }
  // All that belongs to one process.
  [[nodiscard]] constexpr Range process() const { return {base_, arena().start}; }
  // Where the other slots would be, in a host process that has none of them; and what lies below them all.
  [[nodiscard]] constexpr std::array<Range, 3> surroundings() const {
    return {{{whole().end, kAllSlots.end}, {kAllSlots.start, base_}, kBelowArenas}};
  }
  [[nodiscard]] constexpr bool is_surrounded_by(uint64_t address, uint64_t length) const {
    return std::ranges::any_of(surroundings(), [&](Range side) { return side.contains(address, length); });
  }

 private:
  // A stray write is most often out by one bit, or by a round number. With these distances, no address in a slot is a
  // power of two from any other slot or from the worker's memory, and no two slots are a round distance apart.
  // They are multiples of 4 GiB, so that copies of a program still share the CPU's predictors.
  static constexpr uint64_t kFirstBase = kAllSlots.start + 256 * kGiB;
  static constexpr uint32_t kGroupSize = 3;
  static constexpr uint64_t kStride = 324 * kGiB;
  static constexpr uint64_t kGroupStride = 1228 * kGiB;

  static constexpr uint32_t number_at(uint64_t address) {
    return (address - kFirstBase) / kGroupStride * kGroupSize + (address - kFirstBase) % kGroupStride / kStride;
  }

  // For each slot of a group, room after it that is no power of two from any program's addresses.
  static constexpr std::array<uint64_t, kGroupSize> kArenaOffsets{188 * kGiB, 180 * kGiB, 312 * kGiB};
  static constexpr uint64_t kYardBytes = 80 * kGiB;

  uint64_t base_;
  uint64_t arena_;
};

static_assert(Slot(guest::kSlotCount - 1).yard().end <= kAllSlots.end);

}  // namespace simclock::machine
