#include "guest/machine/layout.h"

#include <gtest/gtest.h>

#include <bit>
#include <vector>

namespace simclock::machine {
namespace {

constexpr Range kWorkersHeap{0, 16 * kGiB};
constexpr Range kWorkersMappings{kUserAddressLimit - 15 * kGiB, kUserAddressLimit};

TEST(Layout, EachEndOfASlotLeadsBackToIt) {
  for (uint32_t number = 0; number < guest::kSlotCount; ++number) {
    const Slot slot(number);
    for (const Range part : {slot.whole(), slot.packed_arena()}) {
      EXPECT_EQ(Slot::holding(part.start).number(), number);
      EXPECT_EQ(Slot::holding(part.end - 1).number(), number);
    }
  }
}

// A flipped bit adds or takes away a power of two.
TEST(Layout, NoAddressOfASlotIsAPowerOfTwoFromAnothersMemory) {
  std::vector<Range> others{kWorkersHeap, kPackedArenas, kWorkersMappings};
  for (uint32_t number = 0; number < guest::kSlotCount; ++number) {
    others.push_back(Slot(number).arena());
    others.push_back(Slot(number).annex());
  }
  for (uint32_t number = 0; number < guest::kSlotCount; ++number) {
    const Range slot{Slot(number).user().start, Slot(number).user().start + kProgramBytes};
    for (const Range other : others) {
      for (uint64_t offset = 1; offset < kUserAddressLimit; offset *= 2) {
        ASSERT_TRUE(other.within({slot.start + offset, slot.end + offset}).empty()) << number << " + " << offset;
        ASSERT_TRUE(slot.within({other.start + offset, other.end + offset}).empty()) << number << " - " << offset;
      }
    }
    others.push_back(slot);
  }
}

// Translated code displaces an address that is a little below or above low memory too.
TEST(Layout, NothingElseLiesWhereADisplacedAddressCanLead) {
  for (uint32_t number = 0; number < guest::kSlotCount; ++number) {
    const uint64_t annex = Slot(number).annex().start;
    const Range reach{annex - kLowMemory.start, annex + kDisplaced.end + kLowMemory.start};
    for (uint32_t other = 0; other < guest::kSlotCount; ++other) {
      const Range others_memory{Slot(other).annex().start + kLowMemory.start, Slot(other).annex().end};
      ASSERT_TRUE(reach.within(Slot(other).user()).empty()) << number << " and " << other;
      ASSERT_TRUE(reach.within({Slot(other).vdso().start, Slot(other).arena().end}).empty())
          << number << " and " << other;
      ASSERT_TRUE(other == number || reach.within(others_memory).empty()) << number << " and " << other;
    }
  }
}

TEST(Layout, AYardHoldsNothingOfAnotherSlot) {
  for (uint32_t number = 0; number + 1 < guest::kSlotCount; ++number) {
    ASSERT_LE(Slot(number).yard().end + kGiB, Slot(number + 1).whole().start) << number;
  }
}

TEST(Layout, NoTwoCopiesOfAVariableAreARoundDistanceApart) {
  for (uint32_t high = 1; high < guest::kSlotCount; ++high) {
    for (uint32_t low = 0; low < high; ++low) {
      const uint64_t distance = Slot(high).whole().start - Slot(low).whole().start;
      ASSERT_GT(distance >> std::countr_zero(distance), 31) << low << " and " << high;
      ASSERT_TRUE(high - low >= 16 || distance % (64 * kGiB) != 0) << low << " and " << high;
    }
  }
}

}  // namespace
}  // namespace simclock::machine
