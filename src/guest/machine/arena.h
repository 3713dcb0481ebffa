#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/footprint.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

// The allocator of one guest's kernel. Blocks of all sizes are cut from one rising pointer, so a guest's few objects
// share few pages and those made together lie together; a freed block waits on the list for its size.
class Arena {
 public:
  // `free_space` is untouched shared memory.
  explicit Arena(Range free_space);

  void* allocate(size_t size);
  void* allocate_aligned(size_t size, size_t alignment);
  void release(void* memory);

  // Gives the pages of freed large blocks back to the host.
  void trim();

  // Adds the next free block of each small size that was asked for since the last time.
  void trace_footprint(Footprint& footprint);

  [[nodiscard]] uint64_t bytes_in_use() const { return bytes_in_use_; }
  // Nothing at or past this address was ever used.
  [[nodiscard]] uint64_t top() const { return top_; }

  [[nodiscard]] std::vector<Range> blocks_in_use() const;

  // Where `new` allocates. Null means the worker's heap.
  static inline Arena* current = nullptr;

 private:
  struct FreeBlock {
    FreeBlock* next;
  };
  static constexpr size_t kClassCount = 256;

  void* cut_block(uint32_t size_class);
  void* allocate_large(uint32_t size_class);

  uint64_t top_;
  uint64_t end_;
  uint64_t bytes_in_use_ = 0;
  uint64_t untrimmed_bytes_ = 0;
  uint64_t recent_classes_ = 0;  // A bit for each.
  std::array<FreeBlock*, kClassCount> free_{};
  std::array<FreeBlock*, kClassCount> trimmed_{};
  uint64_t first_block_ = top_;
};

// The first bytes of an arena's memory are the ClockPage. The allocator follows, and its first block is the Machine.
inline constexpr uint64_t kAllocatorOffset = 64;
inline Arena& arena_of(Slot slot) { return *reinterpret_cast<Arena*>(slot.arena().start + kAllocatorOffset); }

}  // namespace simclock::machine
