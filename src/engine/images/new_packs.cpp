#include "engine/images/new_packs.h"

#include <utility>

#include "base/hash.h"

namespace simclock::engine {
namespace {

// A host that takes over one guest must fetch every pack that has any of it.
constexpr uint64_t kFullPackBytes = 32 << 20;

}  // namespace

NewPacks::NewPacks(ChunkIndex& index, MutableByteView spool, std::filesystem::path folder, uint32_t worker, Instant at)
    : index_(index), spool_(spool), folder_(std::move(folder)), worker_(worker), at_(at) {}

NewPacks::Pack& NewPacks::begin_pack(bool is_spooled) {
  // The folder's name has the epoch and the instant.
  const PackId id = hash64(as_view(folder_.filename().native()), uint64_t{worker_} << 32 | names_.size());
  index_.add_pack(id, at_);
  Pack& pack = packs_.emplace_back(Pack{.id = id});
  names_.push_back(pack_name(id));
  if (is_spooled) {
    pack.full_at = kFullPackBytes * index_.compression();
    pack.spooled = spooled_.size();
    spooled_.push_back({names_.back()});
  } else {
    pack.writer.emplace(folder_ / names_.back());
  }
  return pack;
}

ChunkSpan NewPacks::add(Kind kind, const std::optional<ChunkHash>& hash, ByteView chunk) {
  const uint64_t offset = std::exchange(plain_bytes_, plain_bytes_ + chunk.size());
  const bool spools = plain_bytes_ <= spool_.size();
  Pack*& pack = open_[static_cast<size_t>(kind)];
  if (pack == nullptr || (spools ? pack->plain_bytes >= pack->full_at : !pack->writer)) {
    pack = &begin_pack(spools);
  }
  const ChunkSpan place{pack->id, pack->chunks++, 1};
  pack->plain_bytes += chunk.size();
  index_.add_chunk(place.pack, place.first, hash, chunk.size());
  if (pack->spooled) {
    // A read maps 16 of the spool's pages at a fault, where a write maps one.
    static_cast<void>(*static_cast<volatile uint8_t*>(&spool_[plain_bytes_ - 1]));
    copy_bytes(chunk, &spool_[offset]);
    SpooledPack& spooled = spooled_[*pack->spooled];
    spooled.offsets.push_back(offset);
    spooled.lengths.push_back(chunk.size());
  } else if (pack->writer) {
    pack->writer->add(chunk);
    if (pack->writer->stored_bytes() >= kFullPackBytes) {
      close(*pack);
    }
  }
  return place;
}

void NewPacks::close(Pack& pack) {
  if (pack.writer) {
    written_.push_back(pack.writer->finish());
    pack.writer.reset();
  }
}

std::map<std::filesystem::path, uint64_t> NewPacks::plain_bytes_by_file() const {
  std::map<std::filesystem::path, uint64_t> bytes;
  for (const Pack& pack : packs_) {
    bytes[folder_ / pack_name(pack.id)] = pack.plain_bytes;
  }
  return bytes;
}

std::vector<WrittenPack> NewPacks::finish() {
  for (Pack& pack : packs_) {
    close(pack);
  }
  return std::move(written_);
}

}  // namespace simclock::engine
