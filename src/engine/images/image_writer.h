#pragma once

// A guest's image is what it writes to be saved. Each write is cut into chunks, and only chunks that no earlier image
// of the worker had are stored. The image's recipe, a list of ChunkSpans, is stored in the same way.

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <unordered_map>

#include "engine/images/chunk_index.h"

namespace simclock::engine {

// What a worker carries from one checkpoint to the next.
struct ImageMemory {
  ChunkIndex chunks;
  std::unordered_map<uint64_t, std::vector<ChunkSpan>> named;  // See ByteSink::write_named.
};

struct StoredImage {
  std::vector<ChunkSpan> recipe;  // Where the recipe is.
  std::set<PackId> packs;         // All that reading it takes.
};

// Writes one worker's images for one checkpoint. Disk errors throw std::system_error.
class ImageWriter final : private ByteSink {
 public:
  // `folder` is the checkpoint's, and `committed` the instant of the last that the hosts are sure to keep.
  ImageWriter(ImageMemory& memory, std::filesystem::path folder, uint32_t worker, Instant at, Instant committed);

  StoredImage add(GuestId guest, const std::function<void(ByteSink&)>& save);
  // Returns the new packs.
  std::vector<WrittenPack> finish();

  // Their names. If anything has thrown, some are not whole.
  [[nodiscard]] const std::vector<std::string>& new_packs() const { return new_packs_; }

 private:
  struct OpenPack {
    PackId id = 0;
    PackWriter writer;
    uint64_t plain_bytes = 0;
  };

  void write(ByteView bytes) override;
  void write_named(uint64_t name, const std::function<void()>& write_them) override;
  ChunkSpan store(std::optional<OpenPack>& pack, const ChunkHash& hash, ByteView chunk);
  void close(std::optional<OpenPack>& pack);

  ImageMemory& memory_;
  decltype(ImageMemory::named) named_;
  std::filesystem::path folder_;
  uint32_t worker_;
  Instant at_;
  // What has outlived its pack is likely to last, so it is kept apart from what has just changed.
  std::optional<OpenPack> changed_;
  std::optional<OpenPack> lasting_;
  std::vector<std::string> new_packs_;
  std::vector<WrittenPack> written_;
  std::exception_ptr failure_;  // A guest that is to go on must not be thrown out of saving itself.
  GuestId guest_ = 0;
  std::vector<ChunkSpan> spans_;
};

}  // namespace simclock::engine
