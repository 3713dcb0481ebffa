#pragma once

#include <tsl/robin_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "engine/images/chunk_hash.h"
#include "engine/images/pack.h"

namespace simclock::engine {

// Chunks that follow each other in a pack.
struct ChunkSpan {
  PackId pack = 0;
  uint32_t first = 0;
  uint32_t count = 0;

  // No pack has so low an id. These are pages that begin so many bytes into blocks of the host's store, and `first` is
  // the blocks::Place of the first.
  [[nodiscard]] bool is_borrowed() const { return pack < kLongestChunk; }
  SIMCLOCK_FIELDS(pack, first, count)
};

// Appends `span`, or lengthens the last one if it goes on from there.
void extend(std::vector<ChunkSpan>& spans, const ChunkSpan& span);

// What one worker knows of the packs that its last checkpoint needs: where a chunk is, by its contents, and how much of
// each pack is still in use. No I/O.
class ChunkIndex {
 public:
  struct Found {
    ChunkSpan place;
    bool is_leaving = false;  // Its pack is being emptied, so the chunk must be written again.
  };

  // `made_at` is the instant of the checkpoint that wrote it, or of one that is committed and needs it. A pack that it
  // knows stays as it is: a guest that arrives may share one with those that are here.
  void add_pack(PackId pack, Instant made_at);
  void set_size(PackId pack, uint64_t stored_bytes, uint64_t plain_bytes);
  // The chunk is in use. A patch has no hash, since nothing else could use it.
  void add_chunk(PackId pack, uint32_t number, const std::optional<ChunkHash>& hash, size_t length);

  // Both count what they find as in use, unless it is leaving. The second returns whether all of it may stay.
  std::optional<Found> use(const ChunkHash& hash);
  bool use(std::span<const ChunkSpan> spans);
  // The same for a patch's base, which is worth keeping whatever becomes of its neighbours.
  bool use_as_base(const ChunkSpan& base);
  // For each chunk that has just been stored because it is new.
  void note_change();
  // Their places in the table are then fetched from memory together, which is far quicker than one by one.
  void expect(std::span<const ChunkHash> hashes) const;

  // Forgets packs that were made after the last checkpoint to be committed.
  void begin_checkpoint(Instant committed);
  // Forgets the packs that it does not use, since the hosts will remove them, and chooses those that the next
  // checkpoint is to empty.
  void end_checkpoint();
  // Patches take room beside their bases. This many bytes of them keep the last checkpoint's packs within bounds.
  [[nodiscard]] int64_t room_for_patches(uint64_t borrowed_bytes) const;
  // The size at which a pack ends, once this checkpoint has stored so much.
  [[nodiscard]] uint64_t full_pack_bytes(uint64_t new_bytes) const;
  // Of the packs that this checkpoint builds on.
  [[nodiscard]] uint64_t old_bytes() const { return old_bytes_; }

 private:
  struct Chunk {
    ChunkHash hash;
    uint32_t length = 0;
    uint32_t used_in = 0;  // The number of a checkpoint.
  };
  struct Pack {
    PackId id = 0;
    Instant made_at;
    std::vector<Chunk> chunks;
    uint64_t stored_bytes = 0;
    uint64_t plain_bytes = 0;
    uint64_t used_bytes = 0;
    uint64_t used_bytes_before = 0;  // At the checkpoint before.
    bool is_leaving = false;
    bool holds_patches = false;

    // What it takes beyond its due.
    [[nodiscard]] double excess() const;
  };
  struct Place {
    Pack* pack = nullptr;
    uint32_t number = 0;
  };

  Pack* find(PackId pack);
  [[nodiscard]] bool is_leaving(const Pack& pack) const;
  void mark_used(Pack& pack, uint32_t number);
  static void empty_wasteful(std::vector<Pack*> packs, double may_move);
  void merge_small(std::vector<Pack*> packs) const;
  template <class Predicate>
  void forget_packs_if(Predicate predicate);

  std::map<PackId, Pack> packs_;
  tsl::robin_map<uint64_t, Place> places_;  // By the low half of the hash.
  Place last_found_;
  std::array<Pack*, 64> recent_packs_{};  // By the low bits of their ids.
  uint32_t checkpoint_ = 1;
  uint64_t old_bytes_ = 0;  // Of the packs that it builds on.
  int churn_ = 0;           // It rises with each chunk that has changed, and falls with each other.
};

}  // namespace simclock::engine
