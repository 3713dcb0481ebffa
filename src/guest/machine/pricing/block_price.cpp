#include "guest/machine/pricing/block_price.h"

#include <algorithm>

namespace simclock::machine {
namespace {

// Without it, a loop of such waits could end before the first sample. The whole wait would be too much, since it is
// multiplied by the correction of whatever ran before. A full fence has this price anyway.
constexpr int32_t kPartOfAWaitForMemory = 80 * kWorkPerCycle;

// The usual share of mispredictions, times their cost.
int32_t likely_miss_of(Operation::Branch branch) {
  switch (branch) {
    case Operation::Branch::kConditional:
      return 2;
    case Operation::Branch::kIndirect:
      return 12;
    default:
      return 0;
  }
}

}  // namespace

void BlockPrice::add(const Operation& operation) {
  const int32_t loaded = operation.loads ? ready_.latest_of(operation.address_inputs) + Operation::kLoadLatency : 0;
  const int32_t done = std::max(ready_.latest_of(operation.inputs), loaded) + operation.latency;
  ready_.set(operation.outputs, done);
  longest_chain_ = std::max(longest_chain_, operation.outputs != 0 ? done : 0);
  ++count_;
  issued_ += operation.issue;
  likely_misses_ += likely_miss_of(operation.branch);
  if (operation.traffic != Operation::Traffic::kNone) {
    likely_misses_ +=
        has_line_on_its_way_ && operation.traffic == Operation::Traffic::kStoreFence ? kPartOfAWaitForMemory : 0;
    has_line_on_its_way_ = !operation.is_fence();
  }
}

// A block's first loads overlap with the blocks before it, and about half of the rest of its chain with those after.
Work BlockPrice::total() const {
  return std::max(issued_, (longest_chain_ - Operation::kLoadLatency) / 2) + likely_misses_;
}

}  // namespace simclock::machine
