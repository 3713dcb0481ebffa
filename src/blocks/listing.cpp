#include "blocks/listing.h"

#include <utility>

#include "base/error.h"
#include "blocks/collection.h"
#include "blocks/keeper.h"
#include "blocks/tables.h"

namespace simclock::blocks {

namespace {

std::set<PackNumber> plan_heirs(const Tables& tables, uint64_t spare_bytes) {
  uint64_t spare_blocks = spare_bytes / kBlockBytes;
  std::vector<PackUse> uses;
  for (PackNumber number = tables.header.last_pack; number > 0; --number) {
    const Pack& pack = tables.packs[number];
    PackUse use{.number = number, .written = pack.written, .live = pack.live, .is_shared = pack.is_published};
    // Another worker's listing has come first.
    const bool is_promised = pack.pins > 0 && pack.listed_as != pack.id;
    spare_blocks -= is_promised && use.is_shared ? std::min<uint64_t>(spare_blocks, use.live) : 0;
    if (use.live > 0) {
      use.written = is_promised ? use.live : std::max(use.written, use.live);
      uses.push_back(use);
    }
  }
  return choose_packs_for_heirs(std::move(uses), spare_blocks);
}

}  // namespace

Listing::Listing(const Store& store)
    : tables_(*store.tables_), wasteful_(plan_heirs(tables_, Keeper(store).spare_bytes())) {}

Place Listing::place_of(BlockId block) {
  if (block == kZeros) {
    return kNowhere;
  }
  for (;;) {
    const Place place = tables_.entries[block].place;
    if (pack_of(place) < uses_.size() && uses_[pack_of(place)] == Use::kRecent) [[likely]] {
      if (const Pack& pack = tables_.packs[pack_of(place)]; pack.listed_as == pack.id) {
        return place;
      }
      // If it has moved before the mark, the heir may lack it.
      tables_.mark_as_listed(place);
      if (tables_.entries[block].place == place) {
        return place;
      }
    } else {
      ensure(place != kNowhere, "a guest's file refers to a block that has been freed");
      name_if_it_has(block, pack_of(place));
    }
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
    pin(number);
  }
  uses_[number] = Use::kRecent;
  recent_[number] = pinned_[number] = pack.listed_as;
}

void Listing::pin(PackNumber number) {
  Pack& pack = tables_.packs[number];
  if (pack.state == Pack::State::kOpen) {
    tables_.seal(number);
  }
  if (pack.pins == 0) {
    pack.listed_as = pack.id.load();
    // The number may have gone to another pack since the plan, and one that is being made still gains blocks.
    const bool is_being_made = pack.state == Pack::State::kBusy && pack.buffer == 0;
    if (!is_being_made && !pack.is_final && wasteful_.contains(number)) {
      tables_.promise_heir(number);
    }
  }
  ++pack.pins;
}

PackIds Listing::take_packs() {
  for (const auto& [number, id] : recent_) {
    uses_[number] = Use::kEarlier;
  }
  return std::exchange(recent_, {});
}

}  // namespace simclock::blocks
