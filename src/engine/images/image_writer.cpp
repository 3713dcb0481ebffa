#include "engine/images/image_writer.h"

#include <bit>
#include <cstdlib>
#include <utility>

#include "base/doubt.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/prefetch.h"

namespace simclock::engine {
namespace {

constexpr size_t kBytesFetchedAhead = 2048;
constexpr size_t kPagesHashedAtOnce = 16;
// These are ready to be patched from the start. The others are for a while after they have changed.
constexpr size_t kPagesAlwaysPatchable = 4096;
constexpr uint8_t kCheckpointsPatchable = 8;
// A position is a page's number, below a count of the times that addresses have gone back, as for each process.
constexpr uint64_t kPositionsInASweep = uint64_t{1} << 36;

}  // namespace

ImageWriter::ImageWriter(ImageMemory& memory, std::filesystem::path folder, uint32_t worker, Instant at,
                         Instant committed, AgentsHelp help)
    : memory_(memory), packs_(memory.chunks, std::move(help), std::move(folder), worker, at) {
  // Only now are the last checkpoint's spooled packs written. If they are gone, so is that checkpoint.
  if (const auto last = std::exchange(memory_.unmeasured_packs, std::nullopt)) {
    for (const auto& [file, plain_bytes] : *last) {
      std::error_code gone;
      const uint64_t stored_bytes = std::filesystem::file_size(file, gone);
      memory_.chunks.set_size(pack_at(file).value_or(0), gone ? plain_bytes : stored_bytes, plain_bytes);
    }
    memory_.chunks.end_checkpoint();
  }
  room_for_patches_ = memory_.chunks.room_for_patches(memory_.borrowed_bytes);
  memory_.chunks.begin_checkpoint(committed);
}

StoredImage ImageWriter::add(GuestId guest, const std::function<void(ByteSink&)>& save) {
  // Whatever happens, no page may be remembered from an earlier save than the last.
  image_ = {.guest = guest, .old_pages = std::exchange(memory_.pages[guest], {})};
  save(*this);
  memory_.pages[guest] = std::move(image_.pages);
  place_borrowed_pages();
  for (const auto& [number, id] : listing_ ? listing_->take_packs() : blocks::PackIds{}) {
    image_.recipe.block_packs.push_back({number, id});
  }
  const uint64_t memory_bytes = image_.bytes;
  const Recipe recipe = std::exchange(image_.recipe, {});
  recipe.write_to(*this);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
  StoredImage image{.recipe = std::move(image_.recipe.chunks), .memory_bytes = memory_bytes};
  for (const std::vector<ChunkSpan>* spans : {&recipe.chunks, &recipe.patches, &std::as_const(image.recipe)}) {
    for (const ChunkSpan& span : *spans) {
      if (!span.is_borrowed()) {
        image.packs.insert(span.pack);
      }
    }
  }
  for (const BlockPack& pack : recipe.block_packs) {
    image.packs.insert(pack.id);
  }
  return image;
}

// Asking where a block is seals its pack, so the recipe has their references until all are in.
void ImageWriter::place_borrowed_pages() {
  Recipe& recipe = image_.recipe;
  if (std::ranges::none_of(recipe.chunks, &ChunkSpan::is_borrowed)) {
    return;
  }
  for (const ChunkSpan& span : std::exchange(recipe.chunks, {})) {
    span.is_borrowed() ? void() : extend(recipe.chunks, span);
    for (uint32_t page = 0; span.is_borrowed() && page < span.count; ++page) {
      extend(recipe.chunks, {span.pack, listing().place_of(span.first + page), 1});
    }
  }
  for (uint32_t& block : recipe.second_blocks) {
    block = listing().place_of(block);
  }
}

template <class Step>
void ImageWriter::for_each_chunk(ByteView bytes, Step step) {
  image_.bytes += bytes.size();
  try {
    while (!bytes.empty() && !failure_) {
      const ByteView chunk = bytes.first(std::min(bytes.size(), kLongestChunk));
      bytes = bytes.subspan(chunk.size());
      step(chunk);
    }
  } catch (const std::system_error&) {
    failure_ = std::current_exception();
  }
}

void ImageWriter::list(const ChunkSpan& chunks) {
  extend(image_.recipe.chunks, chunks);
  image_.chunks += chunks.count;
}

void ImageWriter::list(StoredPage&& page) {
  if (page.is_patched()) {
    image_.recipe.patched.push_back(image_.chunks);
    extend(image_.recipe.patches, page.parts[1]);
  }
  if (page.blocks[0]) {
    page.parts[0].first = page.blocks[0].get();
    borrowed_bytes_ += kLongestChunk;
  }
  if (page.blocks[1]) {
    image_.recipe.second_blocks.push_back(page.blocks[1].get());
  }
  list(page.parts[0]);
  image_.pages.push_back(std::move(page));
}

void ImageWriter::write(ByteView bytes) {
  for_each_chunk(bytes, [this](ByteView chunk) { list(find_or_store(ChunkHash::of(chunk, image_.guest), chunk)); });
}

void ImageWriter::hash_ahead(ByteView pages, std::span<ChunkHash> hashes) {
  hashes = hashes.first(std::min(hashes.size(), pages.size() / kLongestChunk));
  for (ChunkHash& hash : hashes) {
    const ByteView page = std::exchange(pages, pages.subspan(kLongestChunk)).first(kLongestChunk);
    // The processor's own prefetching starts afresh in each page.
    prefetch(pages.data(), std::min(pages.size(), kBytesFetchedAhead));
    hash = ChunkHash::of(page, image_.guest);
  }
  if (std::exchange(lookups_, 0) >= kPagesHashedAtOnce / 2) {
    memory_.chunks.expect(hashes);
  }
}

void ImageWriter::write_pages(Origin origin, ByteView pages) {
  std::array<ChunkHash, kPagesHashedAtOnce> hashes;
  borrower_.begin(pages);
  for_each_chunk(pages, [&](ByteView contents) {
    const size_t offset = contents.data() - pages.data();
    const size_t number = offset / kLongestChunk % hashes.size();
    if (number == 0) {
      hash_ahead(pages.subspan(offset), hashes);
    }
    StoredPage page = next_page(origin.address + offset);
    const ChunkHash before = page.hash;
    store_page(page, hashes[number], contents);
    if (image_.doubted_pages > 0) {
      --image_.doubted_pages;
      ensure(page.hash == before, "a checkpoint would have missed a change to a guest's memory");
    }
    page.process = origin.process;
    list(std::move(page));
  });
}

bool ImageWriter::repeat_pages(Origin origin, size_t bytes) {
  const uint64_t first = pass_old_pages_before(origin.address);
  const size_t count = bytes / kLongestChunk;
  std::deque<StoredPage>& old = image_.old_pages;
  const auto can_stay = [&](const StoredPage& page) {
    return page.process == origin.process && memory_.chunks.use(page.used_parts());
  };
  if (old.size() < count || old[count - 1].position != first + count - 1 ||
      !std::all_of(old.begin(), old.begin() + count, can_stay)) {
    return false;
  }
  if (doubts_unchanged_pages()) {
    image_.doubted_pages = count;
    return false;
  }
  for (size_t done = 0; done < count; ++done, old.pop_front()) {
    old.front().note_unchanged();
    if (!is_worth_patching(old.front())) {
      old.front().base_lines.reset();
    }
    list(std::move(old.front()));
  }
  image_.bytes += bytes;
  return true;
}

uint64_t ImageWriter::pass_old_pages_before(uint64_t address) {
  const uint64_t last = image_.pages.empty() ? 0 : image_.pages.back().position;
  uint64_t position = last - last % kPositionsInASweep + address / kLongestChunk;
  position += position <= last ? kPositionsInASweep : 0;
  while (!image_.old_pages.empty() && image_.old_pages.front().position < position) {
    image_.old_pages.pop_front();
  }
  return position;
}

// What it takes for the same page need not be. It then makes a poor base, but never a wrong one.
StoredPage ImageWriter::next_page(uint64_t address) {
  StoredPage page{.position = pass_old_pages_before(address)};
  if (!image_.old_pages.empty() && image_.old_pages.front().position == page.position) {
    page = std::move(image_.old_pages.front());
    image_.old_pages.pop_front();
  }
  if (page.base_lines && page.checkpoints_unchanged == 0) {
    prefetch(*page.base_lines);
  }
  return page;
}

bool ImageWriter::is_worth_patching(const StoredPage& page) const {
  return page.is_patched() ||
         (page.whole_changes_expected == 0 &&
          (image_.pages.size() < kPagesAlwaysPatchable || page.checkpoints_unchanged < kCheckpointsPatchable));
}

void ImageWriter::store_page(StoredPage& page, const ChunkHash& hash, ByteView contents) {
  const bool is_known = page.parts[0].count > 0;
  const bool has_changed = std::exchange(page.hash, hash) != hash;
  if (!has_changed) {
    page.note_unchanged();
  } else if (is_known) {
    page.checkpoints_unchanged = 0;
  }
  if ((has_changed || !memory_.chunks.use(page.used_parts())) && !store_as_patch(page, contents)) {
    // A page that changed throughout is likely to do so again.
    const uint8_t whole_changes_expected =
        page.fewest_lines == kLinesInAPage ? kCheckpointsPatchable : std::max(page.whole_changes_expected - 1, 0);
    page = {.position = page.position,
            .hash = hash,
            .checkpoints_unchanged = page.checkpoints_unchanged,
            .whole_changes_expected = whole_changes_expected};
    store_whole(page, contents);
  }
  if (!is_worth_patching(page)) {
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
      (!page.blocks[0] && !memory_.chunks.use(std::span(page.parts).first(1)))) {
    return false;
  }
  std::array<uint8_t, kLongestChunk> room;
  const ByteView patch = make_patch({page.position, long_hash64(contents), lines}, contents.data(), room);
  room_for_patches_ -= std::ssize(patch);
  page.parts[1] = packs_.add(NewPacks::Kind::kPatches, std::nullopt, patch);
  return true;
}

void ImageWriter::write_named(uint64_t name, const std::function<void()>& write_them) {
  const uint64_t key = name ^ mix64(image_.guest);
  std::vector<ChunkSpan>& spans = image_.recipe.chunks;
  std::vector<ChunkSpan> before = std::exchange(spans, {});
  const uint64_t bytes_before = image_.bytes;
  if (const auto known = memory_.named.find(key); known != memory_.named.end() && memory_.chunks.use(known->second)) {
    for (const ChunkSpan& span : known->second) {
      list(span);
    }
  } else {
    write_them();
  }
  image_.bytes = bytes_before;
  for (const ChunkSpan& span : spans) {
    extend(before, span);
  }
  named_[key] = std::exchange(spans, std::move(before));
}

void ImageWriter::write_blocks(std::span<const uint32_t> blocks, bool is_memory) {
  if (failure_) {
    return;
  }
  blocks::Listing& listing = this->listing();
  std::array<blocks::Place, kLongestChunk / sizeof(blocks::Place)> places;
  ensure(blocks.size() <= places.size(), "a part of a file's list is longer than a chunk");
  std::ranges::transform(blocks, places.begin(), [&](blocks::BlockId block) { return listing.place_of(block); });
  write(bytes_of(places).first(blocks.size_bytes()));
  image_.bytes += is_memory ? (blocks.size() - std::ranges::count(blocks, blocks::kZeros)) * blocks::kBlockBytes : 0;
}

bool ImageWriter::has_room_for(uint64_t bytes) {
  try {
    failure_ ? void() : packs_.demand_room(bytes);
  } catch (const std::system_error&) {
    failure_ = std::current_exception();
  }
  return !failure_;
}

void ImageWriter::store_whole(StoredPage& page, ByteView contents) {
  ++lookups_;
  const auto found = memory_.chunks.use(page.hash);
  if (found && !found->is_leaving) {
    page.parts[0] = found->place;
  } else if (auto loan = borrower_.borrow(contents.data(), page.hash)) {
    page.parts[0] = {.pack = loan->shift, .count = 1};
    page.blocks = std::move(loan->blocks);
  } else {
    page.parts[0] = packs_.add(found ? NewPacks::Kind::kLasting : NewPacks::Kind::kChanged, page.hash, contents);
  }
}

ChunkSpan ImageWriter::find_or_store(const ChunkHash& hash, ByteView chunk) {
  ++lookups_;
  const auto found = memory_.chunks.use(hash);
  if (found && !found->is_leaving) {
    return found->place;
  }
  return packs_.add(found ? NewPacks::Kind::kLasting : NewPacks::Kind::kChanged, hash, chunk);
}

std::vector<WrittenPack> ImageWriter::finish() {
  std::vector<WrittenPack> written = packs_.finish();
  memory_.unmeasured_packs = packs_.plain_bytes_by_file();
  memory_.named = std::move(named_);
  memory_.restored_blocks = std::vector<blocks::HeldBlock>();
  memory_.borrowed_bytes = borrowed_bytes_;
  return written;
}

}  // namespace simclock::engine
