#include "engine/files/final_packs.h"

#include <set>

#include "blocks/keeper.h"

namespace simclock::engine {
namespace {

using blocks::SlotsByPack;

SlotsByPack slots_at(const std::vector<blocks::Place>& places) {
  std::vector<std::vector<bool>> is_used;
  for (const blocks::Place place : places) {
    is_used.resize(std::max<size_t>(is_used.size(), blocks::pack_of(place) + 1));
    is_used[blocks::pack_of(place)].resize(blocks::kMostSlots);
    is_used[blocks::pack_of(place)][blocks::slot_of(place)] = true;
  }
  SlotsByPack slots;
  for (blocks::PackNumber number = 0; number < is_used.size(); ++number) {
    for (uint32_t slot = 0; slot < is_used[number].size(); ++slot) {
      is_used[number][slot] ? slots[number].push_back(slot) : void();
    }
  }
  return slots;
}

}  // namespace

FinalPacks::FinalPacks(const blocks::Store& store, const std::vector<blocks::BlockId>& blocks,
                       const std::filesystem::path& folder)
    : places_(blocks.size()) {
  blocks::Keeper keeper(store);
  const CountedStore counted(store.room());
  blocks::Listing listing(store);
  SlotsByPack slots;
  do {
    std::ranges::transform(blocks, places_.begin(), [&](blocks::BlockId block) { return listing.place_of(block); });
    slots = slots_at(places_);
  } while (!keeper.gather_final_blocks(slots));
  // A pack and its heir have one id.
  std::set<PackId> published;
  for (const auto& [number, id] : listing.pinned()) {
    ids_.resize(number + 1);
    ids_[number] = id;
    if (slots.contains(number) && published.insert(id).second) {
      const auto [length, checksum] = keeper.publish(number, folder / pack_name(id));
      files_.push_back({folder / pack_name(id), length, checksum});
    }
    keeper.unpin(number);
  }
}

FinalPacks::Place FinalPacks::place_of(size_t block) const {
  return {ids_[blocks::pack_of(places_[block])], blocks::slot_of(places_[block])};
}

}  // namespace simclock::engine
