#include "guest/machine/pricing/block_price.h"

#include <algorithm>
#include <bit>

namespace simclock::machine {
namespace {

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
  const auto latest = [&](RegisterSet registers) {
    int32_t time = 0;
    for (; registers != 0; registers &= registers - 1) {
      time = std::max(time, ready_[std::countr_zero(registers)]);
    }
    return time;
  };
  const int32_t loaded = operation.loads ? latest(operation.address_inputs) + Operation::kLoadLatency : 0;
  const int32_t done = std::max(latest(operation.inputs), loaded) + operation.latency;
  for (RegisterSet outputs = operation.outputs; outputs != 0; outputs &= outputs - 1) {
    ready_[std::countr_zero(outputs)] = done;
    longest_chain_ = std::max(longest_chain_, done);
  }
  issued_ += operation.issue;
  likely_misses_ += likely_miss_of(operation.branch);
}

// A block's first loads overlap with the blocks before it, and about half of the rest of its chain with those after.
Work BlockPrice::total() const {
  return std::max(issued_, (longest_chain_ - Operation::kLoadLatency) / 2) + likely_misses_;
}

}  // namespace simclock::machine
