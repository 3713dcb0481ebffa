#pragma once

#include <filesystem>
#include <functional>
#include <list>

#include "engine/images/chunk_index.h"
#include "engine/images/spooled_pack.h"

namespace simclock::engine {

// What a worker's agent does for it at one checkpoint. By default, nothing.
struct AgentsHelp {
  SpoolSlots spool;
  uint64_t first_bytes = 0;  // Of the spool, for any checkpoint.
  uint64_t most_bytes = 0;   // For one so large that the worker has written a full pack itself.
  std::function<void(SpooledPack)> take;
};

// The packs that one worker adds at one checkpoint. Chunks are only copied to the spool while that has room, and are
// written at once otherwise. Disk errors throw std::system_error.
class NewPacks {
 public:
  // A pack should die all at once. Patches are soon replaced, and what has outlived its pack is likely to last.
  enum class Kind : uint8_t { kPatches, kChanged, kLasting };

  NewPacks(ChunkIndex& index, AgentsHelp help, std::filesystem::path folder, uint32_t worker, Instant at);

  // It enters the chunk in the index too.
  ChunkSpan add(Kind kind, const std::optional<ChunkHash>& hash, ByteView chunk);
  // For what the checkpoint takes beside these packs.
  void demand_room(uint64_t bytes) const;
  [[nodiscard]] uint64_t free_bytes() const;

  // Returns those that it has written itself.
  std::vector<WrittenPack> finish();
  // Removes those. The agent still gets all of its own, so that it gives back what they hold.
  void abandon();

  // How large a spool would have spared it all writing.
  [[nodiscard]] uint64_t spool_wanted() const {
    return uint64_t{highest_slot_} * SpoolSlots::kBytesEach + unspooled_bytes_;
  }
  [[nodiscard]] std::map<std::filesystem::path, uint64_t> plain_bytes_by_file() const;

 private:
  struct Pack {
    PackId id = 0;
    bool is_own = false;
    // One of these, until it is closed.
    std::optional<PackWriter> writer;
    std::optional<SpooledPack> spooled;
    MutableByteView room;  // In its last slot.
    uint32_t chunks = 0;
    uint64_t plain_bytes = 0;

    // As far as the worker knows.
    [[nodiscard]] uint64_t stored_bytes() const { return writer ? writer->stored_bytes() : plain_bytes; }
  };

  [[nodiscard]] bool is_disk_precious() const;
  Pack& begin_pack(bool is_spooled);
  ChunkSpan enter(Pack*& pack, Kind kind, const std::optional<ChunkHash>& hash, size_t length);
  [[nodiscard]] uint64_t spool_bytes() const { return written_.empty() ? help_.first_bytes : help_.most_bytes; }
  [[nodiscard]] bool has_room_for_a_pack() const;
  bool add_slot(Pack& pack);
  void close(Pack*& pack);

  ChunkIndex& index_;
  AgentsHelp help_;
  std::filesystem::path folder_;
  uint32_t worker_;
  Instant at_;
  std::vector<WrittenPack> written_;
  uint32_t highest_slot_ = 0;
  uint64_t unspooled_bytes_ = 0;
  uint64_t closed_bytes_ = 0;
  bool has_filled_spool_ = false;
  std::list<Pack> packs_;
  std::array<Pack*, 3> open_{};  // By kind.
};

}  // namespace simclock::engine
