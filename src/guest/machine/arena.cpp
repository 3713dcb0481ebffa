#include "guest/machine/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/common_heap.h"
#include "base/error.h"

namespace simclock::machine {
namespace {

// The eight bytes before every block.
struct Header {
  uint16_t size_class;
  uint16_t state;
  uint32_t padding;  // From the true start of an over-aligned block. For a spare stretch, its length in grains.
};
constexpr uint16_t kInUse = 0xa110;
constexpr uint16_t kFree = 0xf4ee;
constexpr uint16_t kSpare = 0x59a4;

constexpr size_t kGrain = 16;
constexpr size_t kFinelyGradedBytes = 1024;
constexpr uint32_t kFineClasses = kFinelyGradedBytes / kGrain;
constexpr uint32_t kClassesPerDoubling = 8;
constexpr uint64_t kUntrimmedAllowance = 512 * kKiB;
constexpr uint64_t kUnjoinedAllowance = 64 * kMiB;

// A class holds a round size and 8 bytes more, so that with its header a block is a whole number of grains.
constexpr uint32_t class_for(size_t size) {
  if (size <= kFinelyGradedBytes + sizeof(Header)) [[likely]] {
    return (size + sizeof(Header) - 1) / kGrain;
  }
  const size_t last = size - sizeof(Header) - 1;
  const uint32_t doublings = std::bit_width(last / kFinelyGradedBytes) - 1;
  const size_t step = (kFinelyGradedBytes / kClassesPerDoubling) << doublings;
  return kFineClasses + 1 + (doublings - 1) * kClassesPerDoubling + last / step;
}

constexpr size_t block_bytes(uint32_t size_class) {
  if (size_class <= kFineClasses) [[likely]] {
    return (size_class + 1) * kGrain;
  }
  const uint32_t coarse = size_class - kFineClasses;
  const size_t step = (kFinelyGradedBytes / kClassesPerDoubling) << (coarse / kClassesPerDoubling);
  return step * (kClassesPerDoubling + coarse % kClassesPerDoubling) + kGrain;
}

// Large blocks are given back to the host, which would break up a huge page, so they are never packed.
constexpr uint32_t kFirstLargeClass = class_for(32 * kKiB);
static_assert(block_bytes(class_for(4096)) == 4096 + kGrain && block_bytes(class_for(1033)) == 1152 + kGrain);

Header& header_of(void* block) { return static_cast<Header*>(block)[-1]; }

// Up to the start of the next block.
Range extent_of(void* block) {
  const Header header = header_of(block);
  const auto start = reinterpret_cast<uint64_t>(block);
  return {start, start + (header.state == kSpare ? header.padding * kGrain : block_bytes(header.size_class))};
}

// The visitor may change the headers of that block and of those before it.
template <class Visit>
void for_each_block(Range part, Visit visit) {
  while (!part.empty()) {
    const Range block = extent_of(part.data());
    visit(block, header_of(block.data()));
    part.start = block.end;
  }
}

// All but its link and the next block's header.
void give_back(Range stretch) {
  if (const Range pages{page_ceil(stretch.start + kGrain), page_floor(stretch.end - kGrain)}; !pages.empty()) {
    madvise(pages.data(), pages.size(), MADV_REMOVE);
  }
}

[[noreturn]] void fail_exhausted() {
  Arena::current = nullptr;
  fatal("a guest's kernel needs more than the 8 GiB that it may have for sockets, pipes and file names");
}

}  // namespace

Arena::Space::Space(Range range) : first_block((range.start + kGrain - 1) / kGrain * kGrain + kGrain), end(range.end) {}

Arena::Arena(Range packed_space, Range other_space) : packed_(packed_space), other_(other_space) {
  static_assert(class_for(kArenaBytes) < kClassCount);
}

void* Arena::allocate(size_t size) {
  if (size > kArenaBytes) [[unlikely]] {
    fail_exhausted();
  }
  const uint32_t size_class = class_for(size);
  void* block = free_[size_class];
  recent_classes_ |= size_class < kFineClasses ? uint64_t{1} << size_class : 0;
  if (size_class >= kFirstLargeClass) [[unlikely]] {
    block = allocate_large(size_class);
  } else if (block != nullptr) {
    free_[size_class] = free_[size_class]->next;
    __builtin_prefetch(free_[size_class]);
  } else {
    block = cut_block(size_class);
  }
  header_of(block) = {static_cast<uint16_t>(size_class), kInUse, 0};
  bytes_in_use_ += block_bytes(size_class);
  return block;
}

void* Arena::allocate_aligned(size_t size, size_t alignment) {
  auto* block = static_cast<uint8_t*>(allocate(size + std::max(alignment, kGrain) - kGrain));
  const auto padding = static_cast<uint32_t>(-reinterpret_cast<uint64_t>(block) % alignment);
  header_of(block + padding) = {header_of(block).size_class, kInUse, padding};
  return block + padding;
}

void Arena::release(void* memory) {
  Header& header = header_of(memory);
  ensure(header.state == kInUse, "a guest's kernel freed a block twice, or wrote outside one");
  header.state = kFree;
  auto* block = reinterpret_cast<FreeBlock*>(static_cast<uint8_t*>(memory) - header.padding);
  header_of(block).state = kFree;
  const uint32_t size_class = header.size_class;
  bytes_in_use_ -= block_bytes(size_class);
  block->next = std::exchange(free_[size_class], block);
  if (size_class >= kFirstLargeClass) [[unlikely]] {
    untrimmed_bytes_ += block_bytes(size_class);
    // A busy guest may keep spare blocks in proportion, or bulk transfers would fault their buffers in over and over.
    if (untrimmed_bytes_ > kUntrimmedAllowance + 2 * bytes_in_use_) {
      trim();
    }
  }
}

void Arena::trace_footprint(Footprint& footprint) {
  footprint.add(this, offsetof(Arena, free_) + std::bit_width(recent_classes_) * sizeof(void*));
  for (; recent_classes_ != 0; recent_classes_ &= recent_classes_ - 1) {
    const uint32_t size_class = std::countr_zero(recent_classes_);
    if (free_[size_class] != nullptr) {
      footprint.add(&header_of(free_[size_class]), sizeof(Header) + sizeof(FreeBlock));
    }
  }
}

void Arena::trim() {
  for (uint32_t size_class = kFirstLargeClass; size_class < kClassCount; ++size_class) {
    while (FreeBlock* block = free_[size_class]) {
      free_[size_class] = block->next;
      make_spare(extent_of(block));
    }
  }
  untrimmed_bytes_ = 0;
}

void Arena::make_spare(Range stretch) {
  give_back(stretch);
  list_spare(stretch);
}

void Arena::list_spare(Range stretch) {
  if (stretch.empty()) {
    return;
  }
  uint32_t size_class = class_for(stretch.size() - sizeof(Header));
  size_class -= block_bytes(size_class) > stretch.size() ? 1 : 0;
  auto* block = reinterpret_cast<FreeBlock*>(stretch.start);
  header_of(block) = {static_cast<uint16_t>(size_class), kSpare, static_cast<uint32_t>(stretch.size() / kGrain)};
  block->next = std::exchange(spare_[size_class], block);
}

std::vector<Range> Arena::blocks_in_use() const {
  std::vector<Range> blocks;
  for (const Range part : {packed_part(), other_part()}) {
    for_each_block(part, [&](Range block, Header header) {
      if (header.state == kInUse) {
        blocks.push_back({block.start, block.end - sizeof(Header)});
      }
    });
  }
  return blocks;
}

void* Arena::cut_block(uint32_t size_class) {
  const size_t bytes = block_bytes(size_class);
  const auto cut_from = [bytes](Space& space) {
    return bytes <= space.end - space.top ? reinterpret_cast<void*>(std::exchange(space.top, space.top + bytes))
                                          : nullptr;
  };
  if (void* block = size_class < kFirstLargeClass ? cut_from(packed_) : nullptr) {
    return block;
  }
  bytes_cut_since_joining_ += bytes;
  void* block = cut_from_spare(size_class);
  if (block == nullptr && (bytes > other_.end - other_.top || is_worth_joining())) {
    join_free_blocks();
    block = cut_from_spare(size_class);
  }
  block = block != nullptr ? block : cut_from(other_);
  if (block == nullptr) {
    fail_exhausted();
  }
  return block;
}

void* Arena::cut_from_spare(uint32_t size_class) {
  for (uint32_t larger = size_class; larger < (has_joined_ ? kClassCount : size_class + 1); ++larger) {
    if (FreeBlock* block = spare_[larger]) {
      spare_[larger] = block->next;
      const Range stretch = extent_of(block);
      list_spare({stretch.start + block_bytes(size_class), stretch.end});
      return block;
    }
  }
  return nullptr;
}

// Joining visits every block, so the cutting since the last time has to pay for it.
bool Arena::is_worth_joining() const {
  const uint64_t used = other_part().size();
  return bytes_cut_since_joining_ > used / 4 && used > bytes_in_use_ + used / 4 + kUnjoinedAllowance;
}

void Arena::join_free_blocks() {
  free_ = spare_ = {};
  untrimmed_bytes_ = bytes_cut_since_joining_ = 0;
  has_joined_ = true;
  for_each_block(packed_part(), [&](Range block, Header header) {
    if (auto* freed = reinterpret_cast<FreeBlock*>(block.start); header.state == kFree) {
      freed->next = std::exchange(free_[header.size_class], freed);
    }
  });
  uint64_t free_from = other_.first_block;
  for_each_block(other_part(), [&](Range block, Header header) {
    if (header.state == kInUse) {
      make_spare({std::exchange(free_from, block.end), block.start});
    }
  });
  give_back({free_from, std::exchange(other_.top, free_from)});
}

void* Arena::allocate_large(uint32_t size_class) {
  if (free_[size_class] != nullptr) {
    untrimmed_bytes_ -= block_bytes(size_class);
    return std::exchange(free_[size_class], free_[size_class]->next);
  }
  return cut_block(size_class);
}

namespace {

void* allocate_for_worker(size_t size, size_t alignment) {
  if (CommonHeap::is_filling) [[unlikely]] {
    return CommonHeap::allocate(size, alignment);
  }
  void* memory = alignment <= kGrain ? std::malloc(size) : std::aligned_alloc(alignment, size + -size % alignment);
  if (memory == nullptr) {
    throw std::bad_alloc();
  }
  return memory;
}

void release_anywhere(void* memory) {
  const auto address = reinterpret_cast<uint64_t>(memory);
  if (kSlotsAndPackedArenas.contains(address)) {
    arena_of(Slot::holding(address)).release(memory);
  } else if (!CommonHeap::holds(memory)) {
    std::free(memory);
  }
}

}  // namespace
}  // namespace simclock::machine

// The library's array and nothrow forms all come down to these.
using simclock::machine::Arena;

void* operator new(size_t size) {
  return Arena::current != nullptr ? Arena::current->allocate(size)
                                   : simclock::machine::allocate_for_worker(size, simclock::machine::kGrain);
}

void* operator new(size_t size, std::align_val_t alignment) {
  const auto bytes = static_cast<size_t>(alignment);
  return Arena::current != nullptr ? Arena::current->allocate_aligned(size, bytes)
                                   : simclock::machine::allocate_for_worker(size, bytes);
}

void operator delete(void* memory) noexcept { simclock::machine::release_anywhere(memory); }
void operator delete(void* memory, size_t) noexcept { simclock::machine::release_anywhere(memory); }
void operator delete(void* memory, std::align_val_t) noexcept { simclock::machine::release_anywhere(memory); }
void operator delete(void* memory, size_t, std::align_val_t) noexcept { simclock::machine::release_anywhere(memory); }
