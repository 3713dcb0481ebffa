#include "engine/images/new_packs.h"

#include "base/hash.h"

namespace simclock::engine {
namespace {

// A host that takes over one guest must fetch every pack that has any of it.
constexpr uint64_t kFullPackBytes = 32 << 20;

}  // namespace

NewPacks::NewPacks(ChunkIndex& index, std::filesystem::path folder, uint32_t worker, Instant at)
    : index_(index), folder_(std::move(folder)), worker_(worker), at_(at) {}

NewPacks::Pack& NewPacks::begin_pack() {
  // The folder's name has the epoch and the instant.
  const PackId id = hash64(as_view(folder_.filename().native()), uint64_t{worker_} << 32 | names_.size());
  index_.add_pack(id, at_);
  return packs_.emplace_back(Pack{id, PackWriter(folder_ / names_.emplace_back(pack_name(id)))});
}

ChunkSpan NewPacks::add(Kind kind, const std::optional<ChunkHash>& hash, ByteView chunk) {
  Pack*& pack = open_[static_cast<size_t>(kind)];
  if (pack == nullptr || !pack->writer) {
    pack = &begin_pack();
  }
  const ChunkSpan place{pack->id, pack->chunks++, 1};
  pack->plain_bytes += chunk.size();
  index_.add_chunk(place.pack, place.first, hash, chunk.size());
  if (pack->writer->add(chunk); pack->writer->stored_bytes() >= kFullPackBytes) {
    close(*pack);
  }
  return place;
}

void NewPacks::close(Pack& pack) {
  written_.push_back(pack.writer->finish());
  index_.set_size(pack.id, pack.writer->stored_bytes(), pack.plain_bytes);
  pack.writer.reset();
}

std::vector<WrittenPack> NewPacks::finish() {
  for (Pack& pack : packs_) {
    if (pack.writer) {
      close(pack);
    }
  }
  return std::move(written_);
}

}  // namespace simclock::engine
