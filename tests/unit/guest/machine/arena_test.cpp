#include "guest/machine/arena.h"

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "bare_machine.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

class ArenaTest : public BareMachine {
 protected:
  static Arena& arena() { return arena_of(Slot(kSlot)); }

  static uint64_t resident_bytes() {
    uint64_t total = 0;
    Range rest = Slot(kSlot).arena();
    for (Range used; !(used = host_memory::first_used_arena_pages(rest)).empty(); rest.start = used.end) {
      total += used.size();
    }
    return total;
  }
};

TEST_F(ArenaTest, NewFollowsTheScopeAndDeleteFollowsTheAddress) {
  const uint64_t before = machine_->arena_bytes();
  auto on_heap = std::make_unique<int>();
  std::unique_ptr<int> in_arena;
  std::unique_ptr<int> from_worker_scope;
  {
    const Machine::Scope scope(*machine_);
    in_arena = std::make_unique<int>();
    on_heap.reset();
    const Machine::WorkerScope outside;
    from_worker_scope = std::make_unique<int>();
  }
  EXPECT_TRUE(Slot(kSlot).packed_arena().contains(reinterpret_cast<uint64_t>(in_arena.get())));
  EXPECT_FALSE(kSlotsAndPackedArenas.contains(reinterpret_cast<uint64_t>(from_worker_scope.get())));
  EXPECT_GT(machine_->arena_bytes(), before);
  in_arena.reset();
  EXPECT_EQ(machine_->arena_bytes(), before);
}

TEST_F(ArenaTest, BlocksOfAnySizeAndAlignmentNeverOverlap) {
  std::mt19937_64 random(1);
  std::vector<std::pair<MutableByteView, uint8_t>> live;
  for (int round = 0; round < 20000; ++round) {
    if (live.size() < 300 && random() % 3 != 0) {
      const size_t size = random() % (size_t{2} << random() % 17);
      const size_t alignment = size_t{16} << random() % 4;
      auto* block = static_cast<uint8_t*>(arena().allocate_aligned(size, alignment));
      ASSERT_EQ(reinterpret_cast<uint64_t>(block) % alignment, 0);
      std::fill_n(block, size, round);
      live.emplace_back(MutableByteView{block, size}, round);
    } else if (!live.empty()) {
      std::swap(live[random() % live.size()], live.back());
      const auto [bytes, filling] = live.back();
      ASSERT_EQ(std::ranges::count(bytes, filling), bytes.size());
      arena().release(bytes.data());
      live.pop_back();
    }
  }
  EXPECT_EQ(arena().blocks_in_use().size(), live.size());
}

TEST_F(ArenaTest, FreedBlocksAreUsedAgain) {
  for (const size_t size : {0, 24, 1500, 100'000, 50'000'000}) {
    void* first = arena().allocate(size);
    arena().release(first);
    EXPECT_EQ(arena().allocate(size), first);
  }
}

TEST_F(ArenaTest, LargeBlocksGoBackToTheHost) {
  EXPECT_LE(resident_bytes(), 2 * kPageSize);
  std::vector<void*> blocks(100);
  for (void*& block : blocks) {
    block = std::memset(arena().allocate(256 * kKiB), 1, 256 * kKiB);
  }
  EXPECT_GT(resident_bytes(), 25 * kMiB);
  for (void* block : blocks) {
    arena().release(block);
  }
  EXPECT_LT(resident_bytes(), 2 * kMiB);
}

TEST_F(ArenaTest, GigabytesOfOneSizeMakeRoomForAnother) {
  std::vector<void*> kept;
  for (const size_t size : {kMiB, 3 * kMiB, 2 * kMiB, 5 * kMiB}) {
    std::vector<void*> blocks(6 * kGiB / size);
    for (size_t number = 0; number < blocks.size(); ++number) {
      blocks[number] = arena().allocate(size);
      if (number % 100 == 0) {
        kept.push_back(arena().allocate(40'000));
      }
    }
    std::ranges::for_each(blocks, std::bind_front(&Arena::release, &arena()));
  }
  EXPECT_EQ(arena().blocks_in_use().size(), kept.size());
}

TEST_F(ArenaTest, SmallBlocksAreJoinedAndKeptOnesAreUnharmed) {
  std::mt19937_64 random(1);
  std::vector<std::pair<MutableByteView, uint8_t>> live;
  for (const size_t usual : {900, 20'000, 300, 100'000, 4096}) {
    while (arena().bytes_in_use() < 100 * kMiB) {
      const size_t size = random() % 50 == 0 ? random() % 5000 : usual;
      auto* block = static_cast<uint8_t*>(arena().allocate_aligned(size, size_t{16} << random() % 2));
      std::fill_n(block, size, live.emplace_back(MutableByteView{block, size}, random()).second);
    }
    EXPECT_EQ(arena().blocks_in_use().size(), live.size());
    EXPECT_LT(resident_bytes(), 220 * kMiB);
    std::erase_if(live, [&](const auto& entry) {
      const auto [bytes, filling] = entry;
      EXPECT_EQ(std::ranges::count(bytes, filling), bytes.size());
      const bool goes = random() % 3000 != 0;
      if (goes) {
        arena().release(bytes.data());
      }
      return goes;
    });
  }
}

TEST_F(ArenaTest, ExhaustionAndDoubleFreeEndTheWorkerWithTheCause) {
  EXPECT_DEATH(
      while (true) { arena().allocate(kGiB); }, "more than the 8 GiB");
  void* block = arena().allocate(10);
  arena().release(block);
  EXPECT_DEATH(arena().release(block), "freed a block twice");
}

}  // namespace
}  // namespace simclock::machine
