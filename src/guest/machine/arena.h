#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/footprint.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

// The allocator of one guest's kernel. Blocks of all sizes are cut from a rising pointer, so a guest's few objects
// share few pages and those made together lie together; a freed block waits on the list for its size. Small blocks come
// from the packed arena while that lasts. When much lies unused on the lists, neighbours are joined to serve any size.
class Arena {
 public:
  // Both are untouched shared memory.
  Arena(Range packed_space, Range other_space);

  void* allocate(size_t size);
  void* allocate_aligned(size_t size, size_t alignment);
  void release(void* memory);

  // Gives the pages of freed large blocks back to the host.
  void trim();

  // Adds the next free block of each small size that was asked for since the last time.
  void trace_footprint(Footprint& footprint);

  [[nodiscard]] uint64_t bytes_in_use() const { return bytes_in_use_; }
  // What has been cut from each.
  [[nodiscard]] Range packed_part() const { return packed_.used(); }
  [[nodiscard]] Range other_part() const { return other_.used(); }

  [[nodiscard]] std::vector<Range> blocks_in_use() const;

  // Where `new` allocates. Null means the worker's heap.
  static inline Arena* current = nullptr;

 private:
  struct FreeBlock {
    FreeBlock* next;
  };
  struct Space {
    explicit Space(Range range);
    [[nodiscard]] Range used() const { return {first_block, top}; }

    uint64_t first_block;
    uint64_t top = first_block;
    uint64_t end;
  };
  static constexpr size_t kClassCount = 256;

  void* cut_block(uint32_t size_class);
  void* allocate_large(uint32_t size_class);
  // Null if no spare stretch is long enough.
  void* cut_from_spare(uint32_t size_class);
  // The host gets its pages back.
  void make_spare(Range stretch);
  void list_spare(Range stretch);
  [[nodiscard]] bool is_worth_joining() const;
  void join_free_blocks();

  Space packed_;
  uint64_t bytes_in_use_ = 0;
  uint64_t untrimmed_bytes_ = 0;
  uint64_t recent_classes_ = 0;  // A bit for each.
  std::array<FreeBlock*, kClassCount> free_{};
  std::array<FreeBlock*, kClassCount> spare_{};  // Stretches of any length, by the largest class that they can hold.
  Space other_;
  uint64_t bytes_cut_since_joining_ = 0;
  bool has_joined_ = false;  // Until then a spare stretch serves only its own class, which saves a search.
};

// The packed arena begins with the allocator and the Machine; the other with the ClockPage, which the vDSO must reach.
inline Arena& arena_of(Slot slot) { return *reinterpret_cast<Arena*>(slot.packed_arena().start); }

// Tells whether an object is in that slot's arena.
inline auto is_in_arena_of(Slot slot) {
  return [slot](const void* object) {
    const auto address = reinterpret_cast<uint64_t>(object);
    return slot.packed_arena().contains(address) || slot.arena().contains(address);
  };
}

}  // namespace simclock::machine
