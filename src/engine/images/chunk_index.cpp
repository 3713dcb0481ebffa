#include "engine/images/chunk_index.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "blocks/store.h"

namespace simclock::engine {
namespace {

// With two copies, this leaves room for the next checkpoint within two and a half times the guests' state.
constexpr double kMostStoredForEachByteUsed = 1.12;
constexpr double kShareMovedBeyondChanges = 0.05;
// Each checkpoint adds a pack or two, and every pack is a file to check, copy and list.
constexpr size_t kMostSmallPacks = 12;
// A pack takes its room twice while it is emptied, so it should be a small part of the state. And a host that takes
// over one guest must fetch every pack that has any of it.
constexpr uint64_t kPacksForAState = 16;
constexpr uint64_t kLeastFullPackBytes = 8 << 20;
constexpr uint64_t kMostFullPackBytes = 32 << 20;
// Churn stays high where more than one chunk in this many has changed.
constexpr int kChurnOfAChange = 3;
constexpr int kHighChurn = 16;
constexpr int kMostChurn = 80;

}  // namespace

ChunkHash ChunkHash::of(ByteView chunk, GuestId guest) {
  constexpr size_t kShortestSharedChunk = 512;
  const blocks::Name name = blocks::host_store().key().name_of(chunk);
  return {name.low ^ (chunk.size() < kShortestSharedChunk ? mix64(guest) : 0), name.high};
}

void extend(std::vector<ChunkSpan>& spans, const ChunkSpan& span) {
  if (!spans.empty() && spans.back().pack == span.pack && spans.back().first + spans.back().count == span.first) {
    spans.back().count += span.count;
  } else {
    spans.push_back(span);
  }
}

double ChunkIndex::Pack::excess() const {
  return stored_bytes - (holds_patches ? 0 : kMostStoredForEachByteUsed * used_bytes);
}

ChunkIndex::Pack* ChunkIndex::find(PackId pack) {
  Pack*& recent = recent_packs_[pack % recent_packs_.size()];
  if (recent == nullptr || recent->id != pack) {
    const auto known = packs_.find(pack);
    recent = known == packs_.end() ? nullptr : &known->second;
  }
  return recent;
}

void ChunkIndex::add_pack(PackId pack, Instant made_at) { packs_.try_emplace(pack, Pack{pack, made_at}); }

void ChunkIndex::set_size(PackId pack, uint64_t stored_bytes, uint64_t plain_bytes) {
  packs_.at(pack).stored_bytes = stored_bytes;
  packs_.at(pack).plain_bytes = plain_bytes;
}

void ChunkIndex::add_chunk(PackId pack, uint32_t number, const std::optional<ChunkHash>& hash, size_t length) {
  Pack& holder = *find(pack);
  if (number >= holder.chunks.size()) {
    holder.chunks.resize(number + 1);
  }
  holder.chunks[number].length = length;
  holder.holds_patches = !hash;
  if (hash) {
    holder.chunks[number].hash = *hash;
    places_.insert_or_assign(hash->low, Place{&holder, number});
  }
  mark_used(holder, number);
}

// Amid many changes, the few chunks that have none would keep all the old packs for another checkpoint.
bool ChunkIndex::is_leaving(const Pack& pack) const {
  return pack.is_leaving || (churn_ > kHighChurn && pack.used_bytes == 0);
}

void ChunkIndex::note_change() { churn_ = std::min(churn_ + kChurnOfAChange, kMostChurn); }

void ChunkIndex::mark_used(Pack& pack, uint32_t number) {
  churn_ = std::max(churn_ - 1, 0);
  Chunk& chunk = pack.chunks[number];
  pack.used_bytes += std::exchange(chunk.used_in, checkpoint_) == checkpoint_ ? 0 : chunk.length;
}

std::optional<ChunkIndex::Found> ChunkIndex::use(const ChunkHash& hash) {
  // What has not changed comes in the order that it did before, and this saves a look into a table of megabytes.
  Place place{last_found_.pack, last_found_.number + 1};
  const auto is_there = [&] {
    return place.number < place.pack->chunks.size() && place.pack->chunks[place.number].hash == hash;
  };
  if (place.pack == nullptr || place.pack->is_leaving || !is_there()) {
    const auto listed = places_.find(hash.low);
    if (listed == places_.end()) {
      return std::nullopt;
    }
    if (place = listed->second; !is_there()) {
      return std::nullopt;
    }
  }
  last_found_ = place;
  const Found found{{place.pack->id, place.number, 1}, is_leaving(*place.pack)};
  if (!found.is_leaving) {
    mark_used(*place.pack, place.number);
  }
  return found;
}

bool ChunkIndex::use(std::span<const ChunkSpan> spans) {
  if (!std::ranges::all_of(spans, [this](const ChunkSpan& span) {
        const Pack* pack = find(span.pack);
        return pack != nullptr && !is_leaving(*pack);
      })) {
    return false;
  }
  for (const ChunkSpan& span : spans) {
    Pack& pack = *find(span.pack);
    for (uint32_t number = span.first; number < span.first + span.count; ++number) {
      mark_used(pack, number);
    }
    last_found_ = pack.holds_patches ? last_found_ : Place{&pack, span.first + span.count - 1};
  }
  return true;
}

bool ChunkIndex::use_as_base(const ChunkSpan& base) {
  churn_ = 0;
  return use({&base, 1});
}

void ChunkIndex::expect(std::span<const ChunkHash> hashes) const {
  size_t known = 0;
  for (const ChunkHash& hash : hashes) {
    known += places_.count(hash.low);
  }
  [[maybe_unused]] const volatile size_t used = known;
}

template <class Predicate>
void ChunkIndex::forget_packs_if(Predicate predicate) {
  last_found_ = {};
  recent_packs_ = {};
  std::erase_if(packs_, [&](const auto& entry) {
    const Pack& pack = entry.second;
    if (!predicate(pack)) {
      return false;
    }
    for (const Chunk& chunk : std::span(pack.chunks).first(pack.holds_patches ? 0 : pack.chunks.size())) {
      if (const auto place = places_.find(chunk.hash.low); place != places_.end() && place->second.pack == &pack) {
        places_.erase(place);
      }
    }
    return true;
  });
}

void ChunkIndex::begin_checkpoint(Instant committed) {
  forget_packs_if([&](const Pack& pack) { return pack.made_at > committed; });
  ++checkpoint_;
  churn_ = 0;
  old_bytes_ = 0;
  for (auto& [id, pack] : packs_) {
    old_bytes_ += pack.stored_bytes;
    pack.used_bytes_before = std::exchange(pack.used_bytes, 0);
  }
}

void ChunkIndex::end_checkpoint() {
  // Many packs can fall due at once, as when a new plan has parted their guests. No checkpoint is to bear them all.
  double may_move = 0;
  for (const auto& [id, pack] : packs_) {
    may_move += pack.is_leaving ? 0 : pack.used_bytes_before - std::min(pack.used_bytes, pack.used_bytes_before);
    may_move += kShareMovedBeyondChanges * pack.used_bytes;
  }
  forget_packs_if([](const Pack& pack) { return pack.used_bytes == 0; });
  std::vector<Pack*> packs;
  for (auto& [id, pack] : packs_) {
    pack.is_leaving = false;
    packs.push_back(&pack);
  }
  merge_small(packs);
  empty_wasteful(packs, may_move);
}

uint64_t ChunkIndex::full_pack_bytes(uint64_t new_bytes) const {
  return std::clamp((old_bytes_ + new_bytes) / kPacksForAState, kLeastFullPackBytes, kMostFullPackBytes);
}

int64_t ChunkIndex::room_for_patches(uint64_t borrowed_bytes) const {
  double room = (kMostStoredForEachByteUsed - 1) * borrowed_bytes;
  for (const auto& [id, pack] : packs_) {
    room -= pack.holds_patches ? 0 : pack.excess();
  }
  return static_cast<int64_t>(room);
}

// Below half, emptying a pack writes less than has changed in it. Above, it is done only for lack of space.
void ChunkIndex::empty_wasteful(std::vector<Pack*> packs, double may_move) {
  const auto share_used = [](const Pack* pack) { return static_cast<double>(pack->used_bytes) / pack->plain_bytes; };
  std::ranges::sort(packs, {}, share_used);
  double excess = 0;
  double moved = 0;
  for (const Pack* pack : packs) {
    excess += pack->excess();
    moved += pack->is_leaving ? pack->used_bytes : 0;
  }
  for (Pack* pack : packs) {
    if (!pack->is_leaving && (moved == 0 || moved + 0.5 * pack->used_bytes < may_move) &&
        share_used(pack) < (excess > 0 ? 1 / kMostStoredForEachByteUsed : 0.5)) {
      pack->is_leaving = true;
      moved += pack->used_bytes;
    }
    excess -= pack->is_leaving ? pack->stored_bytes * (1 - share_used(pack)) : 0;
  }
}

// A pack joins the smaller ones only if they double it, so that no chunk is moved many times.
void ChunkIndex::merge_small(std::vector<Pack*> packs) const {
  const uint64_t full = full_pack_bytes(0);
  std::erase_if(packs,
                [&](const Pack* pack) { return pack->stored_bytes >= full / 4 || pack->used_bytes >= full / 4 * 3; });
  if (packs.size() <= kMostSmallPacks) {
    return;
  }
  std::ranges::sort(packs, {}, &Pack::used_bytes);
  size_t merged = 0;
  uint64_t smaller = 0;
  for (size_t at = 0; at < packs.size() && smaller < full; smaller += packs[at++]->used_bytes) {
    merged = packs[at]->used_bytes <= smaller ? at + 1 : merged;
  }
  for (Pack* pack : std::span(packs).first(merged)) {
    pack->is_leaving = true;
  }
}

}  // namespace simclock::engine
