#pragma once

#include <functional>
#include <list>
#include <map>

#include "engine/images/chunk_index.h"

namespace simclock::engine {

// Reads one worker's images from a checkpoint, and enters their chunks in its index, so that the next checkpoint takes
// only what has changed. Damage throws std::runtime_error.
class ImageReader final : private ByteSource {
 public:
  // `pieces` are the paths of the checkpoint's files. Only the packs that the images need have to be there.
  ImageReader(ChunkIndex& index, const std::vector<std::string>& pieces, Instant at);

  void restore(GuestId guest, const std::vector<ChunkSpan>& recipe, const std::function<void(ByteSource&)>& restore);

 private:
  struct Frame {
    PackId pack = 0;
    uint32_t number = 0;
    std::string bytes;
    std::vector<ByteView> chunks;
  };

  void read(MutableByteView bytes) override;
  void begin(std::vector<ChunkSpan> spans);
  // Empty at the end. It is good until the next call.
  ByteView next_chunk();
  const PackReader& open(PackId pack);
  const Frame& frame(PackId pack, uint32_t number);

  ChunkIndex& index_;
  Instant at_;
  std::map<PackId, std::string> paths_;
  std::map<PackId, PackReader> packs_;
  std::list<Frame> frames_;  // The last to be used comes first.
  std::map<std::pair<PackId, uint32_t>, std::list<Frame>::iterator> frames_by_place_;
  GuestId guest_ = 0;
  std::vector<ChunkSpan> spans_;
  size_t next_span_ = 0;
  ByteView unread_;
};

}  // namespace simclock::engine
