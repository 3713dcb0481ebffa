#include "tcp/reassembly.h"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

namespace simclock::tcp {

bool Reassembly::add(Range range) {
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(first, ranges_.end(), range.end, {}, &Range::begin);
  const bool touches = first != last;
  if (touches) {
    if (first->contains(range)) {
      note_duplicate(range);
    }
    range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  }
  ranges_.insert(ranges_.erase(first, last), range);

  boost::remove_erase_if(recent_, [&](Range old) { return range.contains(old); });
  if (recent_.size() == kMaxSackBlocks) {
    recent_.pop_back();
  }
  recent_.insert(recent_.begin(), range);
  return touches && !duplicate_;
}

Sequence Reassembly::advance(Sequence next) {
  const auto beyond = std::ranges::upper_bound(ranges_, next, {}, &Range::begin);
  if (beyond != ranges_.begin()) {
    next = std::max(next, std::prev(beyond)->end);
    ranges_.erase(ranges_.begin(), beyond);
    boost::remove_erase_if(recent_, [&](Range old) { return old.end <= next; });
  }
  return next;
}

void Reassembly::report(Segment& segment, uint32_t most_blocks) const {
  const auto add_block = [&](Range block) {
    if (segment.sack_count < most_blocks) {
      segment.sacks[segment.sack_count++] = block;
    }
  };
  if (duplicate_) {
    add_block(*duplicate_);
  }
  std::ranges::for_each(recent_, add_block);
}

}  // namespace simclock::tcp
