#include "guest/machine/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/error.h"

namespace simclock::machine {
namespace {

// The eight bytes before every block.
struct Header {
  uint16_t size_class;
  uint16_t state;
  uint32_t padding;  // From the true start of an over-aligned block.
};
constexpr uint16_t kInUse = 0xa110;
constexpr uint16_t kFree = 0xf4ee;

constexpr size_t kGrain = 16;
constexpr size_t kFinelyGradedBytes = 1024;
constexpr uint32_t kFineClasses = kFinelyGradedBytes / kGrain;
constexpr uint32_t kClassesPerDoubling = 8;
constexpr uint64_t kUntrimmedAllowance = 512 * kKiB;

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
      const auto start = reinterpret_cast<uint64_t>(block);
      const Range pages{page_ceil(start + sizeof(FreeBlock)), page_floor(start + block_bytes(size_class) - kGrain)};
      madvise(pages.data(), pages.size(), MADV_REMOVE);
      free_[size_class] = block->next;
      block->next = std::exchange(trimmed_[size_class], block);
    }
  }
  untrimmed_bytes_ = 0;
}

std::vector<Range> Arena::blocks_in_use() const {
  std::vector<Range> blocks;
  for (const Range part : {packed_part(), other_part()}) {
    for (uint64_t start = part.start; start < part.end;) {
      const Header header = header_of(reinterpret_cast<void*>(start));
      if (header.state == kInUse) {
        blocks.push_back({start, start + block_bytes(header.size_class) - sizeof(Header)});
      }
      start += block_bytes(header.size_class);
    }
  }
  return blocks;
}

void* Arena::cut_block(uint32_t size_class) {
  const size_t bytes = block_bytes(size_class);
  Space& space = size_class < kFirstLargeClass && bytes <= packed_.end - packed_.top ? packed_ : other_;
  if (bytes > space.end - space.top) {
    fail_exhausted();
  }
  return reinterpret_cast<void*>(std::exchange(space.top, space.top + bytes));
}

void* Arena::allocate_large(uint32_t size_class) {
  if (free_[size_class] != nullptr) {
    untrimmed_bytes_ -= block_bytes(size_class);
    return std::exchange(free_[size_class], free_[size_class]->next);
  }
  if (trimmed_[size_class] != nullptr) {
    return std::exchange(trimmed_[size_class], trimmed_[size_class]->next);
  }
  return cut_block(size_class);
}

namespace {

void* or_throw(void* memory) {
  if (memory == nullptr) {
    throw std::bad_alloc();
  }
  return memory;
}

void release_anywhere(void* memory) {
  const auto address = reinterpret_cast<uint64_t>(memory);
  if (kSlotsAndPackedArenas.contains(address)) {
    arena_of(Slot::holding(address)).release(memory);
  } else {
    std::free(memory);
  }
}

}  // namespace
}  // namespace simclock::machine

// The library's array and nothrow forms all come down to these.
using simclock::machine::Arena;

void* operator new(size_t size) {
  return Arena::current != nullptr ? Arena::current->allocate(size) : simclock::machine::or_throw(std::malloc(size));
}

void* operator new(size_t size, std::align_val_t alignment) {
  const auto bytes = static_cast<size_t>(alignment);
  return Arena::current != nullptr ? Arena::current->allocate_aligned(size, bytes)
                                   : simclock::machine::or_throw(std::aligned_alloc(bytes, size + -size % bytes));
}

void operator delete(void* memory) noexcept { simclock::machine::release_anywhere(memory); }
void operator delete(void* memory, size_t) noexcept { simclock::machine::release_anywhere(memory); }
void operator delete(void* memory, std::align_val_t) noexcept { simclock::machine::release_anywhere(memory); }
void operator delete(void* memory, size_t, std::align_val_t) noexcept { simclock::machine::release_anywhere(memory); }
