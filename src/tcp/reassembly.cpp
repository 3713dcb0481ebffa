#include "tcp/reassembly.h"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>
#include <numeric>
#include <span>

namespace simclock::tcp {
namespace {

bool touch(Range one, Range other) { return one.begin <= other.end && other.begin <= one.end; }
Range joined(Range one, Range other) { return {std::min(one.begin, other.begin), std::max(one.end, other.end)}; }

uint32_t bytes_in(std::span<const Range> ranges) {
  return std::transform_reduce(ranges.begin(), ranges.end(), 0U, std::plus(), std::mem_fn(&Range::size));
}

}  // namespace

void Reassembly::add(Range range, uint32_t largest_record) {
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(first, ranges_.end(), range.end, {}, &Range::begin);
  if (first != last && first->contains(range)) {
    note_duplicate(range);
  } else if (first == last || first->begin > range.begin ||
             range.end - *std::prev(record_starts_.upper_bound(range.begin)) > largest_record) {
    record_starts_.insert(range.begin);
  }
  const Range stretch = std::accumulate(first, last, range, joined);
  bytes_ += stretch.size() - bytes_in({first, last});
  ranges_.insert(ranges_.erase(first, last), stretch);

  // As on Linux, a block grows only by those that are still remembered, so it may be less than its whole stretch.
  for (const Range block : recent_) {
    range = touch(block, range) ? joined(block, range) : range;
  }
  boost::remove_erase_if(recent_, [&](Range old) { return range.contains(old); });
  if (recent_.size() == kMaxSackBlocks) {
    recent_.pop_back();
  }
  recent_.insert(recent_.begin(), range);
}

bool Reassembly::would_displace(Range range) const {
  constexpr size_t kSureToBeReported = 2;
  const auto touches = [&](Range block) { return touch(block, range); };
  return recent_.size() >= kSureToBeReported &&
         std::none_of(recent_.begin(), recent_.begin() + kSureToBeReported, touches);
}

Sequence Reassembly::advance(Sequence next) {
  const auto beyond = std::ranges::upper_bound(ranges_, next, {}, &Range::begin);
  if (beyond != ranges_.begin()) {
    next = std::max(next, std::prev(beyond)->end);
    bytes_ -= bytes_in({ranges_.begin(), beyond});
    ranges_.erase(ranges_.begin(), beyond);
    boost::remove_erase_if(recent_, [&](Range old) { return old.end <= next; });
  }
  return next;
}

std::optional<Sequence> Reassembly::take_record_before(Sequence next) {
  if (record_starts_.empty() || *record_starts_.begin() >= next) {
    return std::nullopt;
  }
  return record_starts_.extract(record_starts_.begin()).value();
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
