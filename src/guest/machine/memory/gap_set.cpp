#include "guest/machine/memory/gap_set.h"

#include <algorithm>

namespace simclock::machine {

void GapSet::add(Range range) {
  if (!range.empty()) {
    insert(take_around(range));
  }
}

void GapSet::remove(Range range) {
  const Range whole = take_around(range);
  insert({whole.start, range.start});
  insert({range.end, whole.end});
}

std::optional<uint64_t> GapSet::find_room(uint64_t length, uint64_t ceiling) const {
  std::optional<uint64_t> highest;
  if (length > ceiling) {
    return highest;
  }
  for (auto lowest = by_size_.lower_bound({length, 0}); lowest != by_size_.end();) {
    const uint64_t size = lowest->first;
    if (const auto too_high = by_size_.upper_bound({size, ceiling - length}); too_high != lowest) {
      highest = std::max(highest.value_or(0), std::min(std::prev(too_high)->second + size, ceiling) - length);
    }
    lowest = by_size_.lower_bound({size + 1, 0});
  }
  return highest;
}

void GapSet::insert(Range gap) {
  if (!gap.empty()) {
    starts_by_end_.emplace(gap.end, gap.start);
    by_size_.emplace(gap.size(), gap.start);
  }
}

Range GapSet::take_around(Range range) {
  auto next = starts_by_end_.lower_bound(range.start);
  for (; next != starts_by_end_.end() && next->second <= range.end; next = starts_by_end_.erase(next)) {
    const Range gap{next->second, next->first};
    by_size_.erase({gap.size(), gap.start});
    range = {std::min(range.start, gap.start), std::max(range.end, gap.end)};
  }
  return range;
}

}  // namespace simclock::machine
