#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "guest/machine/layout.h"

namespace simclock::machine {

// The addresses that are free, as ranges that do not touch.
class GapSet {
 public:
  // Both take any range, whatever part of it is free.
  void add(Range range);
  void remove(Range range);

  // The highest free place that ends at or below `ceiling`.
  [[nodiscard]] std::optional<uint64_t> find_room(uint64_t length, uint64_t ceiling) const;

 private:
  void insert(Range gap);
  // Takes out every gap that overlaps or touches the range. Returns the range with all of them added.
  Range take_around(Range range);

  std::map<uint64_t, uint64_t> starts_by_end_;
  // Size and start. There may be many gaps, but they come in few sizes, and a search looks at one of each.
  std::set<std::pair<uint64_t, uint64_t>> by_size_;
};

}  // namespace simclock::machine
