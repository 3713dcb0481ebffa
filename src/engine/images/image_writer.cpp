#include "engine/images/image_writer.h"

#include <utility>

#include "base/hash.h"

namespace simclock::engine {
namespace {

// A host that takes over one guest must fetch every pack that has any of it.
constexpr uint64_t kFullPackBytes = 32 << 20;

}  // namespace

ImageWriter::ImageWriter(ImageMemory& memory, std::filesystem::path folder, uint32_t worker, Instant at,
                         Instant committed)
    : memory_(memory), folder_(std::move(folder)), worker_(worker), at_(at) {
  memory_.chunks.begin_checkpoint(committed);
}

StoredImage ImageWriter::add(GuestId guest, const std::function<void(ByteSink&)>& save) {
  guest_ = guest;
  save(*this);
  const std::vector<ChunkSpan> recipe = std::exchange(spans_, {});
  write({reinterpret_cast<const uint8_t*>(recipe.data()), recipe.size() * sizeof(ChunkSpan)});
  if (failure_) {
    std::rethrow_exception(failure_);
  }
  StoredImage image{std::exchange(spans_, {})};
  for (const std::vector<ChunkSpan>* spans : {&recipe, &std::as_const(image.recipe)}) {
    for (const ChunkSpan& span : *spans) {
      image.packs.insert(span.pack);
    }
  }
  return image;
}

void ImageWriter::write(ByteView bytes) {
  try {
    while (!bytes.empty() && !failure_) {
      const ByteView chunk = bytes.first(std::min(bytes.size(), kLongestChunk));
      bytes = bytes.subspan(chunk.size());
      const ChunkHash hash = ChunkHash::of(chunk, guest_);
      const auto found = memory_.chunks.use(hash);
      extend(spans_, found && !found->is_leaving ? found->place : store(found ? lasting_ : changed_, hash, chunk));
    }
  } catch (const std::system_error&) {
    failure_ = std::current_exception();
  }
}

void ImageWriter::write_named(uint64_t name, const std::function<void()>& write_them) {
  const uint64_t key = name ^ mix64(guest_);
  std::vector<ChunkSpan> before = std::exchange(spans_, {});
  if (const auto known = memory_.named.find(key); known != memory_.named.end() && memory_.chunks.use(known->second)) {
    spans_ = known->second;
  } else {
    write_them();
  }
  for (const ChunkSpan& span : spans_) {
    extend(before, span);
  }
  named_[key] = std::exchange(spans_, std::move(before));
}

ChunkSpan ImageWriter::store(std::optional<OpenPack>& pack, const ChunkHash& hash, ByteView chunk) {
  if (!pack) {
    // The folder's name has the epoch and the instant.
    const PackId id = hash64(as_view(folder_.filename().native()), uint64_t{worker_} << 32 | new_packs_.size());
    pack.emplace(OpenPack{id, PackWriter(folder_ / new_packs_.emplace_back(pack_name(id)))});
    memory_.chunks.add_pack(id, at_);
  }
  const ChunkSpan place{pack->id, pack->writer.add(chunk), 1};
  pack->plain_bytes += chunk.size();
  memory_.chunks.add_chunk(place.pack, place.first, hash, chunk.size());
  if (pack->writer.stored_bytes() >= kFullPackBytes) {
    close(pack);
  }
  return place;
}

void ImageWriter::close(std::optional<OpenPack>& pack) {
  if (pack) {
    written_.push_back(pack->writer.finish());
    memory_.chunks.set_size(pack->id, pack->writer.stored_bytes(), pack->plain_bytes);
    pack.reset();
  }
}

std::vector<WrittenPack> ImageWriter::finish() {
  close(changed_);
  close(lasting_);
  memory_.chunks.end_checkpoint();
  memory_.named = std::move(named_);
  return std::move(written_);
}

}  // namespace simclock::engine
