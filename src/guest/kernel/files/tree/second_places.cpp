#include "guest/kernel/files/tree/second_places.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "scenario/limits.h"

namespace simclock::kernel {

static_assert(scenario::kMaxSecondPlaces <= std::numeric_limits<SecondPlaces::Ways>::digits);

void SecondPlaces::join(size_t number, std::shared_ptr<const Node> stand_in, std::shared_ptr<Node> node) {
  // As on Linux, the mount keeps a file whose name is removed.
  node->count_open_file(1);
  joined_.resize(std::max(joined_.size(), number + 1));
  if (const auto before = std::exchange(joined_[number], {std::move(stand_in), std::move(node)}).second) {
    before->count_open_file(-1);
  }
}

std::shared_ptr<Node> SecondPlaces::arrive_at(std::shared_ptr<Node> found) {
  Ways taken = 0;
  for (size_t index = 0; index < joined_.size() && taken == 0; ++index) {
    if (joined_[index].first == found) {
      found = joined_[index].second;
      taken = Ways{1} << index;
    }
  }
  for (size_t index = 0; index < joined_.size(); ++index) {
    ways &= ~(joined_[index].second == found ? Ways{1} << index : 0);
  }
  ways |= taken;
  return found;
}

const Node& SecondPlaces::as_reached(const Node& node) const {
  for (Ways rest = ways; rest != 0; rest &= rest - 1) {
    if (const auto& [stand_in, real] = joined_[std::countr_zero(rest)]; real.get() == &node) {
      return *stand_in;
    }
  }
  return node;
}

}  // namespace simclock::kernel
