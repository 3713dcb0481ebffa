#include "engine/images/new_packs.h"

#include <emmintrin.h>

#include <utility>

#include "base/disk_reserve.h"
#include "base/hash.h"
#include "blocks/store.h"

namespace simclock::engine {
namespace {

// Past the processor's caches, since other cores have the slot's lines, and would each have to give them up first.
void copy_to_slot(ByteView chunk, uint8_t* room) {
  if (chunk.size() < kLongestChunk) {
    copy_bytes(chunk, room);
    return;
  }
  for (size_t at = 0; at < kLongestChunk; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(room + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&chunk[at])));
  }
}

}  // namespace

NewPacks::NewPacks(ChunkIndex& index, AgentsHelp help, std::filesystem::path folder, uint32_t worker, Instant at)
    : index_(index), help_(std::move(help)), folder_(std::move(folder)), worker_(worker), at_(at) {}

// A disk may come to hold its host's state eight times: it and its partner's, each in two checkpoints, and all that
// again for a second local host. It should be no more than half full then.
bool NewPacks::is_disk_precious() const {
  constexpr uint64_t kFreeBytesForEachStored = 16;
  const uint64_t on_this_host = (index_.old_bytes() + closed_bytes_) * blocks::host_store().writers();
  return on_this_host > free_bytes() / kFreeBytesForEachStored;
}

NewPacks::Pack& NewPacks::begin_pack(bool is_spooled) {
  // The folder's name has the epoch and the instant.
  const PackId id =
      hash64(as_view(folder_.filename().native()), uint64_t{worker_} << 32 | packs_.size()) | kLongestChunk;
  index_.add_pack(id, at_);
  Pack& pack = packs_.emplace_back(Pack{.id = id, .is_own = !is_spooled});
  if (is_spooled) {
    pack.spooled = SpooledPack{pack_name(id), is_disk_precious()};
  } else {
    pack.writer.emplace(folder_ / pack_name(id), is_disk_precious());
  }
  return pack;
}

ChunkSpan NewPacks::enter(Pack*& pack, Kind kind, const std::optional<ChunkHash>& hash, size_t length) {
  const ChunkSpan place{pack->id, pack->chunks++, 1};
  pack->plain_bytes += length;
  index_.add_chunk(place.pack, place.first, hash, length);
  if (kind == Kind::kChanged) {
    index_.note_change();
  }
  if (pack->stored_bytes() >= index_.full_pack_bytes(closed_bytes_)) {
    close(pack);
  }
  return place;
}

// Once the spool has been full, a few slots that have come free would only make a small pack.
bool NewPacks::has_room_for_a_pack() const {
  std::optional<uint32_t> slot = 0;
  for (size_t wanted = has_filled_spool_ ? index_.full_pack_bytes(closed_bytes_) / 2 / SpoolSlots::kBytesEach : 1;
       slot && wanted > 0; --wanted) {
    slot = help_.spool.next_free(*slot, spool_bytes());
  }
  return slot.has_value();
}

// The lowest, so that little of the spool is ever touched while the agent keeps up.
bool NewPacks::add_slot(Pack& pack) {
  std::vector<uint32_t>& slots = pack.spooled.value().slots;
  std::optional<uint32_t> slot = help_.spool.next_free(slots.empty() ? 0 : slots.back(), spool_bytes());
  slot = slot ? slot : help_.spool.next_free(0, spool_bytes());
  if (!slot) {
    has_filled_spool_ = true;
    return false;
  }
  help_.spool.set_taken(*slot, true);
  slots.push_back(*slot);
  highest_slot_ = std::max(highest_slot_, *slot);
  pack.room = help_.spool[*slot];
  // A read maps 16 of the spool's pages at a fault, where a write maps one.
  static_cast<void>(*static_cast<volatile uint8_t*>(pack.room.data()));
  return true;
}

ChunkSpan NewPacks::add(Kind kind, const std::optional<ChunkHash>& hash, ByteView chunk) {
  Pack*& pack = open_[static_cast<size_t>(kind)];
  while (pack == nullptr || (pack->spooled && pack->room.size() < chunk.size() && !add_slot(*pack))) {
    close(pack);
    pack = &begin_pack(has_room_for_a_pack());
  }
  if (pack->writer) {
    pack->writer->add(chunk);
    unspooled_bytes_ += chunk.size();
  } else if (pack->spooled) {
    copy_to_slot(chunk, pack->room.data());
    pack->room = pack->room.subspan(SpoolSlots::room_taken_by(chunk.size()));
    pack->spooled->lengths.push_back(chunk.size());
  }
  return enter(pack, kind, hash, chunk.size());
}

void NewPacks::demand_room(uint64_t bytes) const { simclock::demand_room(RoomFor::kSpare, folder_, bytes); }

uint64_t NewPacks::free_bytes() const { return disk_space(folder_).free_bytes; }

void NewPacks::close(Pack*& pack) {
  closed_bytes_ += pack != nullptr ? pack->stored_bytes() : 0;
  if (pack != nullptr && pack->writer) {
    written_.push_back(pack->writer->finish());
    pack->writer.reset();
  } else if (pack != nullptr) {
    _mm_sfence();
    help_.take(std::exchange(pack->spooled, std::nullopt).value());
  }
  pack = nullptr;
}

std::map<std::filesystem::path, uint64_t> NewPacks::plain_bytes_by_file() const {
  std::map<std::filesystem::path, uint64_t> bytes;
  for (const Pack& pack : packs_) {
    bytes[folder_ / pack_name(pack.id)] = pack.plain_bytes;
  }
  return bytes;
}

std::vector<WrittenPack> NewPacks::finish() {
  std::ranges::for_each(open_, std::bind_front(&NewPacks::close, this));
  return std::move(written_);
}

void NewPacks::abandon() {
  for (Pack& pack : packs_) {
    if (pack.is_own) {
      std::filesystem::remove(folder_ / pack_name(pack.id));
    } else if (pack.spooled) {
      help_.take(std::move(*pack.spooled));
    }
  }
}

}  // namespace simclock::engine
