#include "base/min_heap.h"

#include <gtest/gtest.h>

#include <queue>

#include "base/random.h"

namespace simclock {
namespace {

using Item = std::pair<uint64_t, int>;

bool has_lower_key(const Item& a, const Item& b) { return a.first < b.first; }

// Released results were made with the standard queue's order of ties.
TEST(MinHeap, GivesItemsInTheOrderOfTheStandardQueueTiesIncluded) {
  const auto later = [](const Item& a, const Item& b) { return has_lower_key(b, a); };
  std::priority_queue<Item, std::vector<Item>, decltype(later)> expected(later);
  MinHeap<Item, has_lower_key> heap;
  Random random(1, "heap");
  for (int step = 0; step < 20'000; ++step) {
    if (heap.empty() || random.chance(step < 10'000 ? 0.55 : 0.45)) {
      const Item item{random.below(20), step};
      heap.push(item);
      expected.push(item);
    } else {
      ASSERT_EQ(heap.pop(), expected.top());
      expected.pop();
    }
  }
}

}  // namespace
}  // namespace simclock
