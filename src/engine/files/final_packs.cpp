#include "engine/files/final_packs.h"

#include <fcntl.h>
#include <sys/random.h>

#include "base/disk_reserve.h"
#include "base/error.h"
#include "blocks/keeper.h"
#include "blocks/listing.h"

namespace simclock::engine {

FinalPacks::FinalPacks(const blocks::Store& store, std::vector<blocks::BlockId> blocks, std::filesystem::path folder)
    : folder_(std::move(folder)), places_(std::move(blocks)) {
  blocks::Listing listing(store);
  for (blocks::Place& place : places_) {
    place = listing.place_of(place);
    sources_.resize(std::max<size_t>(sources_.size(), blocks::pack_of(place) + 1));
    std::vector<bool>& is_used = sources_[blocks::pack_of(place)].is_used;
    is_used.resize(blocks::kMostSlots);
    is_used[blocks::slot_of(place)] = true;
  }
  blocks::Keeper keeper(store);
  const CountedStore counted(store.room());
  for (const auto& [number, id] : listing.pinned()) {
    sources_.resize(std::max<size_t>(sources_.size(), number + 1));
    if (Source& source = sources_[number]; !source.is_used.empty()) {
      source.id = id;
      keep_or_copy(source, keeper.publish(number, folder_ / pack_name(id)));
    }
    keeper.unpin(number);
  }
  close_new_pack();
}

void FinalPacks::keep_or_copy(Source& source, const blocks::PackSummary& summary) {
  const std::filesystem::path path = folder_ / pack_name(source.id);
  const blocks::PackFile file(path);
  uint64_t used_bytes = 0;
  uint32_t end = 0;
  for (uint32_t slot = 0; const blocks::Listed& listed : file.table()) {
    const uint32_t start = std::exchange(end, uint32_t{listed.end});
    used_bytes += source.is_used[slot++] ? end - start : 0;
  }
  // Copying only spares room later, so it must not take what the catalog, the parity and the records need now.
  // A pack that is nearly all waste is worth more of the room, since other hosts would have to take that waste too.
  const RoomFor purpose = 8 * used_bytes < end ? RoomFor::kCompaction : RoomFor::kSpare;
  if (2 * used_bytes >= end || !has_room(purpose, folder_, used_bytes)) {
    return files_.push_back({path, summary.length, summary.checksum});
  }
  source.copies.resize(file.table().size());
  const auto input = FileDescriptor::open(path, O_RDONLY);
  blocks::Block block;
  for (uint32_t slot = 0; slot < source.copies.size(); ++slot) {
    if (source.is_used[slot]) {
      const uint32_t start = slot == 0 ? 0 : file.table()[slot - 1].end;
      const auto stored = MutableByteView(block).first(file.table()[slot].end - start);
      input.seek(start);
      blocks::Block plain;
      if (input.read_fully(stored) < stored.size() || !blocks::unpack(stored, plain) ||
          block_sum(plain) != file.table()[slot].sum) {
        throw std::runtime_error(path.string() + " is cut short or damaged");
      }
      source.copies[slot] = copy(stored, file.table()[slot].sum);
    }
  }
  std::filesystem::remove(path);
}

FinalPacks::Place FinalPacks::copy(ByteView stored, uint64_t sum) {
  if (next_.slot == blocks::kMostSlots) {
    close_new_pack();
  }
  if (!new_pack_) {
    next_.slot = 0;
    check_call(getrandom(&next_.pack, sizeof next_.pack, 0), "cannot draw a name for a pack");
    new_pack_.emplace(folder_ / pack_name(next_.pack));
  }
  new_pack_->add_stored(stored, sum);
  return {next_.pack, next_.slot++};
}

void FinalPacks::close_new_pack() {
  if (new_pack_) {
    const auto [length, checksum] = new_pack_->finish();
    files_.push_back({folder_ / pack_name(next_.pack), length, checksum});
    new_pack_.reset();
  }
}

FinalPacks::Place FinalPacks::place_of(size_t block) const {
  const Source& source = sources_[blocks::pack_of(places_[block])];
  const uint32_t slot = blocks::slot_of(places_[block]);
  return source.copies.empty() ? Place{source.id, slot} : source.copies[slot];
}

}  // namespace simclock::engine
