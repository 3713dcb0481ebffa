#pragma once

#include <filesystem>
#include <list>

#include "engine/images/chunk_index.h"

namespace simclock::engine {

// The packs that one worker adds at one checkpoint. Chunks are only copied to the spool while that has room, and are
// written at once from then on. Disk errors throw std::system_error.
class NewPacks {
 public:
  // A pack should die all at once. Patches are soon replaced, and what has outlived its pack is likely to last.
  enum class Kind : uint8_t { kPatches, kChanged, kLasting };

  NewPacks(ChunkIndex& index, MutableByteView spool, std::filesystem::path folder, uint32_t worker, Instant at);

  // Enters the chunk in the index too.
  ChunkSpan add(Kind kind, const std::optional<ChunkHash>& hash, ByteView chunk);
  std::vector<WrittenPack> finish();

  // If anything has thrown, some are not whole.
  [[nodiscard]] const std::vector<std::string>& names() const { return names_; }
  [[nodiscard]] const std::vector<SpooledPack>& spooled() const { return spooled_; }
  [[nodiscard]] uint64_t plain_bytes() const { return plain_bytes_; }
  [[nodiscard]] std::map<std::filesystem::path, uint64_t> plain_bytes_by_file() const;

 private:
  struct Pack {
    PackId id = 0;
    std::optional<PackWriter> writer;  // Until it is whole.
    std::optional<size_t> spooled;     // Which of them it is.
    uint64_t full_at = 0;              // In plain bytes, if it is spooled.
    uint32_t chunks = 0;
    uint64_t plain_bytes = 0;
  };

  Pack& begin_pack(bool is_spooled);
  void close(Pack& pack);

  ChunkIndex& index_;
  MutableByteView spool_;
  std::filesystem::path folder_;
  uint32_t worker_;
  Instant at_;
  std::vector<std::string> names_;
  std::vector<WrittenPack> written_;
  std::vector<SpooledPack> spooled_;
  uint64_t plain_bytes_ = 0;
  std::list<Pack> packs_;
  std::array<Pack*, 3> open_{};  // By kind.
};

}  // namespace simclock::engine
