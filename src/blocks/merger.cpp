#include "blocks/merger.h"

#include "base/on_exit.h"
#include "blocks/index.h"

namespace simclock::blocks {
namespace {

// The other host may drop the pack, and this one then keeps all of it for the sake of its share.
constexpr uint32_t kBlocksForEachShared = 4;
constexpr uint32_t kSamples = 32;
constexpr uint32_t kLeastBlocksMerged = 128;
constexpr uint32_t kBlocksMergedAtOnce = 64;

bool has_block_at(const PackFile& file, uint32_t slot) {
  return slot < file.table().size() && file.table()[slot].end > (slot == 0 ? 0 : file.table()[slot - 1].end);
}

}  // namespace

Merger::~Merger() {
  for (const PackNumber number : thinned_) {
    store_.tables_->packs[number].is_thinned = true;
  }
  store_.tables_->ring();
}

bool Merger::gives_way_to(const Store& store, PackId pack) { return host_of(pack) < store.tables_->header.host; }

bool Merger::find(const uint8_t* bytes, Place place) {
  Tables& tables = *store_.tables_;
  BlockId block = kZeros;
  {
    Index index(tables, tables.header.key.name_of(bytes));
    block = index.find();
    if (Entry& entry = tables.entries[block];
        block != kZeros && place != kNowhere && pack_of(entry.place) != pack_of(place)) {
      tables.slots[place].block = block;
      ++tables.packs[pack_of(place)].live;
      const Place before = entry.place.exchange(place);
      static_cast<void>(store_.leave(before));
      thinned_.insert(pack_of(before));
    }
  }
  store_.release(block);
  return block != kZeros;
}

bool Merger::is_worth_merging(const PackFile& file) {
  std::vector<uint32_t> slots;
  for (uint32_t slot = 0; slot < file.table().size(); ++slot) {
    has_block_at(file, slot) ? slots.push_back(slot) : void();
  }
  uint32_t shared = 0;
  for (uint32_t sample = 0; sample < kSamples && slots.size() >= kLeastBlocksMerged; ++sample) {
    Block block;
    // At uneven steps, since what is shared may come at even ones.
    file.read(slots[(sample * slots.size() + mix64(sample) % slots.size()) / kSamples], block);
    shared += find(block.data(), kNowhere) ? 1 : 0;
  }
  return shared * kBlocksForEachShared >= kSamples;
}

void Merger::merge(PackId id, const std::filesystem::path& path) {
  const PackFile file(path);
  if (!is_worth_merging(file)) {
    return;
  }
  Tables& tables = *store_.tables_;
  const PackNumber number = tables.enter(id, file, path, Tables::kAnotherHost);
  // The other host's blocks are no waste here, since this one has to keep their copy anyway.
  const OnExit finish([&] {
    tables.packs[number].written = tables.packs[number].live.load();
    tables.unpin(number);
  });
  Bytes blocks(kBlocksMergedAtOnce * kBlockBytes);
  for (uint32_t first = 0, count = 0; first < file.table().size(); first += std::max(count, 1U)) {
    for (count = 0; count < kBlocksMergedAtOnce && has_block_at(file, first + count);) {
      ++count;
    }
    if (tables.header.is_abandoned) {
      throw Abandoned();
    }
    if (count > 0) {
      file.read(first, std::span(blocks).first(count * kBlockBytes));
    }
    for (uint32_t done = 0; done < count; ++done) {
      find(&blocks[done * kBlockBytes], place_at(number, first + done));
    }
  }
}

}  // namespace simclock::blocks
