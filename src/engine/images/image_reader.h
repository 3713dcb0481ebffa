#pragma once

#include <functional>
#include <list>
#include <map>

#include "base/file_blocks.h"
#include "blocks/adoption.h"
#include "engine/images/image_memory.h"
#include "engine/images/recipe.h"

namespace simclock::engine {

// Reads one worker's images from a checkpoint, and enters their chunks in its memory, so that the next checkpoint takes
// only what has changed. Damage throws std::runtime_error.
class ImageReader final : public ByteSource, public BlockSource {
 public:
  // `pieces` are the paths of the checkpoint's files. Only the packs that the images need have to be there.
  ImageReader(ImageMemory& memory, const std::vector<std::string>& pieces, Instant at);

  void restore(GuestId guest, const std::vector<ChunkSpan>& recipe, const std::function<void(ByteSource&)>& restore);

 private:
  struct Frame {
    PackId pack = 0;
    uint32_t number = 0;
    std::string bytes;
    std::vector<ByteView> chunks;
  };

  void read(MutableByteView bytes) override;
  void read_blocks(std::span<uint32_t> blocks) override;
  [[nodiscard]] const std::string& path_of(PackId pack) const;
  void begin(Recipe recipe);
  // Each result is good until the next call.
  ByteView next_chunk();
  ByteView patch(StoredPage page, ByteView base);
  // The next chunks that are borrowed, as many as are worth reading together.
  void read_borrowed();
  ByteView chunk_at(const ChunkSpan& place);
  const PackReader& open(PackId pack);
  const Frame& frame(PackId pack, uint32_t number);

  ImageMemory& memory_;
  Instant at_;
  std::map<PackId, std::string> paths_;
  std::map<PackId, PackReader> packs_;
  std::list<Frame> frames_;  // The last to be used comes first.
  std::map<std::pair<PackId, uint32_t>, std::list<Frame>::iterator> frames_by_place_;
  std::optional<blocks::Adoption> adoption_;  // From the first block on.
  GuestId guest_ = 0;
  Recipe recipe_;
  // What is left of it.
  std::span<ChunkSpan> chunks_;
  std::span<const uint32_t> patched_;
  std::span<ChunkSpan> patches_;
  std::span<const blocks::Place> second_blocks_;
  uint32_t chunks_read_ = 0;
  // Borrowed pages that have been read ahead, and the blocks of each.
  Bytes borrowed_;
  std::vector<std::array<blocks::HeldBlock, 2>> loans_;
  size_t loans_used_ = 0;
  std::array<uint8_t, kLongestChunk> page_{};
  ByteView unread_;
};

}  // namespace simclock::engine
