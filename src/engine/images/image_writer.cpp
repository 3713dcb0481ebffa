#include "engine/images/image_writer.h"

#include <bit>
#include <utility>

#include "base/hash.h"
#include "base/prefetch.h"

namespace simclock::engine {
namespace {

constexpr size_t kBytesFetchedAhead = 2048;
// These are ready to be patched from the start. The others are for a while after they have changed.
constexpr size_t kPagesAlwaysPatchable = 4096;
constexpr uint8_t kCheckpointsPatchable = 8;
// A position is a page's number, below a count of the times that addresses have gone back, as for each process.
constexpr uint64_t kPositionsInASweep = uint64_t{1} << 36;

}  // namespace

ImageWriter::ImageWriter(ImageMemory& memory, std::filesystem::path folder, uint32_t worker, Instant at,
                         Instant committed)
    : memory_(memory),
      packs_(memory.chunks, memory.spool ? memory.spool->bytes() : MutableByteView{}, std::move(folder), worker, at),
      room_for_patches_(memory.chunks.room_for_patches()) {
  memory_.chunks.begin_checkpoint(committed);
}

StoredImage ImageWriter::add(GuestId guest, const std::function<void(ByteSink&)>& save) {
  // Whatever happens, no page may be remembered from an earlier save than the last.
  std::vector<StoredPage> pages = std::exchange(memory_.pages[guest], {});
  image_ = {.guest = guest, .old_pages = pages};
  image_.pages.reserve(pages.size() + pages.size() / 16);
  save(*this);
  memory_.pages[guest] = std::move(image_.pages);
  const Recipe recipe = std::exchange(image_.recipe, {});
  recipe.write_to(*this);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
  StoredImage image{.recipe = std::move(image_.recipe.chunks), .bytes = image_.bytes};
  for (const std::vector<ChunkSpan>* spans : {&recipe.chunks, &recipe.patches, &std::as_const(image.recipe)}) {
    for (const ChunkSpan& span : *spans) {
      image.packs.insert(span.pack);
    }
  }
  return image;
}

// `step` stores a chunk and says where.
template <class Step>
void ImageWriter::for_each_chunk(ByteView bytes, Change change, Step step) {
  image_.bytes += bytes.size();
  try {
    for (; !bytes.empty() && !failure_; ++image_.chunks) {
      const ByteView chunk = bytes.first(std::min(bytes.size(), kLongestChunk));
      bytes = bytes.subspan(chunk.size());
      // The processor's own prefetching starts afresh in each page.
      prefetch(bytes.data(), change == Change::kNone ? 0 : std::min(bytes.size(), kBytesFetchedAhead));
      extend(image_.recipe.chunks, step(chunk));
    }
  } catch (const std::system_error&) {
    failure_ = std::current_exception();
  }
}

void ImageWriter::write(ByteView bytes) {
  for_each_chunk(bytes, Change::kUnknown,
                 [this](ByteView chunk) { return find_or_store(ChunkHash::of(chunk, image_.guest), chunk); });
}

void ImageWriter::write_pages(uint64_t address, ByteView pages, Change change) {
  for_each_chunk(pages, change, [&](ByteView contents) {
    StoredPage page = next_page(address + (contents.data() - pages.data()));
    store_page(page, contents, change);
    if (page.is_patched()) {
      image_.recipe.patched.push_back(image_.chunks);
      extend(image_.recipe.patches, page.parts[1]);
    }
    return image_.pages.emplace_back(std::move(page)).parts[0];
  });
}

// What it takes for the same page need not be. It then makes a poor base, but never a wrong one.
StoredPage ImageWriter::next_page(uint64_t address) {
  const uint64_t last = image_.pages.empty() ? 0 : image_.pages.back().position;
  uint64_t position = last - last % kPositionsInASweep + address / kLongestChunk;
  position += position <= last ? kPositionsInASweep : 0;
  std::span<StoredPage>& old = image_.old_pages;
  while (!old.empty() && old.front().position < position) {
    old = old.subspan(1);
  }
  if (old.empty() || old.front().position != position) {
    return {.position = position};
  }
  if (old.size() > 1 && old[1].base_lines && old[1].checkpoints_unchanged == 0) {
    prefetch(*old[1].base_lines);
  }
  return std::move(old.front());
}

void ImageWriter::store_page(StoredPage& page, ByteView contents, Change change) {
  const bool is_unchanged = change == Change::kNone && page.read_from == contents.data();
  const ChunkHash hash = is_unchanged ? page.hash : ChunkHash::of(contents, image_.guest);
  const bool is_known = page.parts[0].count > 0;
  const bool has_changed = std::exchange(page.hash, hash) != hash;
  if (is_known) {
    page.checkpoints_unchanged = has_changed ? 0 : std::min(page.checkpoints_unchanged + 1, UINT8_MAX);
  }
  if ((has_changed || !memory_.chunks.use(page.used_parts())) && !store_as_patch(page, contents)) {
    page = {.position = page.position,
            .hash = hash,
            .parts = {find_or_store(hash, contents)},
            .checkpoints_unchanged = page.checkpoints_unchanged};
  }
  page.read_from = contents.data();
  if (page.is_patched()) {
    return;
  }
  if (image_.pages.size() >= kPagesAlwaysPatchable && page.checkpoints_unchanged >= kCheckpointsPatchable) {
    page.base_lines.reset();
  } else if (!page.base_lines) {
    page.base_lines = std::make_unique<LineHashes>(hash_lines(contents.data()));
  }
}

bool ImageWriter::store_as_patch(StoredPage& page, ByteView contents) {
  if (!page.base_lines || room_for_patches_ <= 0) {
    return false;
  }
  const LineSet lines = lines_that_differ(hash_lines(contents.data()), *page.base_lines);
  const int count = std::popcount(lines);
  // Lines that changed once come again in every patch. A new base is worth it once they have cost as much as one.
  page.fewest_lines = std::min<int>(page.fewest_lines, count);
  page.lines_repeated += count - page.fewest_lines;
  if (count == 0 || count == kLinesInAPage || page.lines_repeated > kLinesInAPage ||
      !memory_.chunks.use(std::span(page.parts).first(1))) {
    return false;
  }
  std::array<uint8_t, kLongestChunk> room;
  const ByteView patch = make_patch({page.position, page.hash.low, lines}, contents.data(), room);
  room_for_patches_ -= std::ssize(patch);
  page.parts[1] = packs_.add(NewPacks::Kind::kPatches, std::nullopt, patch);
  return true;
}

void ImageWriter::write_named(uint64_t name, const std::function<void()>& write_them) {
  const uint64_t key = name ^ mix64(image_.guest);
  std::vector<ChunkSpan>& spans = image_.recipe.chunks;
  std::vector<ChunkSpan> before = std::exchange(spans, {});
  const uint64_t bytes_before = image_.bytes;
  if (const auto known = memory_.named.find(key);
      known != memory_.named.end() && memory_.chunks.use(known->second.spans)) {
    spans = known->second.spans;
    image_.bytes += known->second.bytes;
    for (const ChunkSpan& span : spans) {
      image_.chunks += span.count;
    }
  } else {
    write_them();
  }
  for (const ChunkSpan& span : spans) {
    extend(before, span);
  }
  named_[key] = {std::exchange(spans, std::move(before)), image_.bytes - bytes_before};
}

ChunkSpan ImageWriter::find_or_store(const ChunkHash& hash, ByteView chunk) {
  const auto found = memory_.chunks.use(hash);
  if (found && !found->is_leaving) {
    return found->place;
  }
  return packs_.add(found ? NewPacks::Kind::kLasting : NewPacks::Kind::kChanged, hash, chunk);
}

std::vector<WrittenPack> ImageWriter::finish() {
  std::vector<WrittenPack> written = packs_.finish();
  if (!memory_.spool) {
    memory_.spool = std::make_unique<HugePages>(ImageMemory::kSpoolBytes);
  }
  memory_.spool->offer_back();
  memory_.chunks.end_checkpoint();
  memory_.named = std::move(named_);
  return written;
}

}  // namespace simclock::engine
