#pragma once

// A guest's image is what it writes to be saved. Each write is cut into chunks, and only chunks that no earlier image
// of the worker had are stored, or patches to them. The image's Recipe is stored in the same way. Of its
// files it has only the places of their blocks, which lie in packs of their own. So it has of pages that are there too.

#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "base/file_blocks.h"
#include "blocks/listing.h"
#include "engine/images/image_memory.h"
#include "engine/images/new_packs.h"
#include "engine/images/page_borrower.h"
#include "engine/images/recipe.h"

namespace simclock::engine {

struct StoredImage {
  std::vector<ChunkSpan> recipe;  // Where the recipe is.
  std::set<PackId> packs;         // All that reading it takes.
  uint64_t memory_bytes = 0;      // Uncompressed, new or not, but for what lies on the guest's disk.
};

// Writes one worker's images for one checkpoint. Disk errors throw std::system_error.
class ImageWriter final : public ByteSink, public BlockSink {
 public:
  // `folder` is the checkpoint's, and `committed` the instant of the last that the hosts are sure to keep.
  ImageWriter(ImageMemory& memory, std::filesystem::path folder, uint32_t worker, Instant at, Instant committed,
              AgentsHelp help = {});

  StoredImage add(GuestId guest, const std::function<void(ByteSink&)>& save);
  // Returns the new packs, but for the spooled ones.
  std::vector<WrittenPack> finish();

  [[nodiscard]] NewPacks& new_packs() { return packs_; }
  // Whatever becomes of the checkpoint, these must be unpinned.
  [[nodiscard]] blocks::PackIds block_packs() const { return listing_ ? listing_->pinned() : blocks::PackIds{}; }

 private:
  // The one that is being written.
  struct Image {
    GuestId guest = 0;
    Recipe recipe;
    uint32_t chunks = 0;
    uint64_t bytes = 0;
    std::deque<StoredPage> pages;
    std::deque<StoredPage> old_pages;  // Those that it has not passed yet.
    size_t doubted_pages = 0;          // The next so many were called unchanged.
  };

  void write(ByteView bytes) override;
  void write_pages(Origin origin, ByteView pages) override;
  bool repeat_pages(Origin origin, size_t bytes) override;
  void write_named(uint64_t name, const std::function<void()>& write_them) override;
  void write_blocks(std::span<const uint32_t> blocks, bool is_memory) override;
  bool has_room_for(uint64_t bytes) override;
  void place_borrowed_pages();
  template <class Step>
  void for_each_chunk(ByteView bytes, Step step);
  void hash_ahead(ByteView pages, std::span<ChunkHash> hashes);
  void list(const ChunkSpan& chunks);
  void list(StoredPage&& page);
  // Returns the position of the next page.
  uint64_t pass_old_pages_before(uint64_t address);
  StoredPage next_page(uint64_t address);
  [[nodiscard]] bool is_worth_patching(const StoredPage& page) const;
  void store_page(StoredPage& page, const ChunkHash& hash, ByteView contents);
  bool store_as_patch(StoredPage& page, ByteView contents);
  void store_whole(StoredPage& page, ByteView contents);
  ChunkSpan find_or_store(const ChunkHash& hash, ByteView chunk);
  blocks::Listing& listing() { return listing_ ? *listing_ : listing_.emplace(blocks::host_store()); }

  ImageMemory& memory_;
  decltype(ImageMemory::named) named_;
  NewPacks packs_;
  PageBorrower borrower_{packs_};
  std::optional<blocks::Listing> listing_;  // From the first block on.
  uint64_t borrowed_bytes_ = 0;
  size_t lookups_ = 0;
  int64_t room_for_patches_ = 0;
  std::exception_ptr failure_;  // A guest that is to go on must not be thrown out of saving itself.
  Image image_;
};

}  // namespace simclock::engine
