#include "blocks/adoption.h"

#include "blocks/index.h"

namespace simclock::blocks {

Adoption::~Adoption() {
  for (const auto& [id, pack] : adopted_) {
    std::ranges::for_each(pack.blocks, [this](BlockId block) { store_.release(block); });
    store_.tables_->unpin(pack.number);
  }
}

void Adoption::begin(const PackIds& packs, GuestId owner) {
  owner_ = owner;
  by_listed_number_.assign(packs.empty() ? 0 : packs.rbegin()->first + 1, nullptr);
  for (const auto& [number, id] : packs) {
    if (!adopted_.contains(id)) {
      const std::filesystem::path path = path_of_(id);
      Adopted pack{PackFile(path)};
      pack.number = store_.tables_->enter(id, pack.file, path, store_.writer_);
      pack.blocks.resize(pack.file.table().size());
      adopted_.emplace(id, std::move(pack));
    }
    by_listed_number_[number] = &adopted_.at(id);
  }
}

BlockId Adoption::find_at(Place place) const {
  Tables& tables = *store_.tables_;
  const BlockId block = tables.slots[place].block;
  Entry& entry = tables.entries[block];
  if (entry.place != place) {
    return kZeros;
  }
  const Locked locked(tables, tables.shard_of(entry.name).lock);
  if (entry.place != place) {
    return kZeros;
  }
  add_reference(entry);
  return block;
}

void Adoption::read_unknown(Adopted& pack, std::span<const Place> places) {
  const uint32_t first = slot_of(places.front());
  size_t count = 1;
  while (count < places.size() && places[count] == places.front() + count && first + count < pack.blocks.size() &&
         pack.blocks[first + count] == kZeros) {
    ++count;
  }
  room_.resize(count * kBlockBytes);
  pack.file.read(first, room_);
  for (uint32_t done = 0; done < count; ++done) {
    store_.hints().note_block(&room_[done * kBlockBytes]);
    Index index(*store_.tables_, store_.tables_->header.key.name_of(&room_[done * kBlockBytes]));
    const BlockId found = index.find();
    pack.blocks[first + done] = found != kZeros ? found : index.insert(place_at(pack.number, first + done), owner_);
  }
}

void Adoption::adopt(std::span<const Place> places, std::span<BlockId> blocks) {
  for (size_t index = 0; index < places.size(); ++index) {
    const Place place = places[index];
    blocks[index] = kZeros;
    if (place == kNowhere) {
      continue;
    }
    Adopted* pack = pack_of(place) < by_listed_number_.size() ? by_listed_number_[pack_of(place)] : nullptr;
    if (pack == nullptr || slot_of(place) >= pack->blocks.size()) {
      throw std::runtime_error("a guest's checkpoint names a block that none of its packs has");
    }
    BlockId& known = pack->blocks[slot_of(place)];
    if (known == kZeros && (known = find_at(place_at(pack->number, slot_of(place)))) == kZeros) {
      read_unknown(*pack, places.subspan(index));
    }
    store_.hold(blocks[index] = known);
  }
}

}  // namespace simclock::blocks
