#include "blocks/listing.h"

#include <utility>

#include "base/error.h"
#include "blocks/tables.h"

namespace simclock::blocks {

Place Listing::place_of(BlockId block) {
  if (block == kZeros) {
    return kNowhere;
  }
  for (;;) {
    const Place place = tables_.entries[block].place;
    if (pack_of(place) < uses_.size() && uses_[pack_of(place)] == Use::kRecent) [[likely]] {
      return place;
    }
    ensure(place != kNowhere, "a guest's file refers to a block that has been freed");
    name_if_it_has(block, pack_of(place));
  }
}

void Listing::name_if_it_has(BlockId block, PackNumber number) {
  uses_.resize(std::max<size_t>(uses_.size(), number + 1));
  Pack& pack = tables_.packs[number];
  if (uses_[number] == Use::kNone) {
    const Locked locked(tables_, pack.lock);
    // Its number may have gone to another pack by now.
    if (pack.state == Pack::State::kFree || pack_of(tables_.entries[block].place) != number) {
      return;
    }
    ++pack.pins;
    if (pack.state == Pack::State::kOpen) {
      tables_.seal(number);
    }
  }
  uses_[number] = Use::kRecent;
  recent_[number] = pinned_[number] = pack.id;
}

PackIds Listing::take_packs() {
  for (const auto& [number, id] : recent_) {
    uses_[number] = Use::kEarlier;
  }
  return std::exchange(recent_, {});
}

}  // namespace simclock::blocks
