#include "bare_machine.h"

namespace simclock::machine {
namespace {

using RemapTest = BareMachine;

TEST_F(RemapTest, ABlockThatGrowsAPageAtATimeBetweenHolesSeldomMoves) {
  constexpr uint64_t kLargest = 4 * kMiB;
  AddressSpace& space = *new_space();
  const auto holes = reinterpret_cast<uint64_t>(map(space, 2 * (kLargest + kPageSize), PROT_NONE));
  auto block = reinterpret_cast<uint64_t>(map(space, kPageSize));
  *host_pointer(block) = 5;
  int moves = 0;
  {
    const Machine::Scope scope(*machine_);
    std::ignore = space.unmap(holes + kPageSize, kLargest);
    std::ignore = space.unmap(holes + 2 * kPageSize + kLargest, kLargest);
    for (uint64_t size = kPageSize; size < kLargest; size += kPageSize) {
      const uint64_t grown = *space.remap({block, size, size + kPageSize, MREMAP_MAYMOVE});
      moves += std::exchange(block, grown) != grown ? 1 : 0;
    }
  }
  EXPECT_EQ(*host_pointer(block), 5);
  EXPECT_LE(moves, 12);
}

}  // namespace
}  // namespace simclock::machine
