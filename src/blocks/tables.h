#pragma once

// The memory that a Store's agent and workers share. It begins as zeros, and only the parts in use take any room.
//
// Locks are taken in this order: a shard's, a pack's, the header's. None is held across a call to the host.

#include <atomic>
#include <climits>

#include "base/disk_reserve.h"
#include "blocks/hints.h"
#include "blocks/name.h"
#include "blocks/pack_file.h"

namespace simclock::blocks {

inline constexpr size_t kMostBlocks = size_t{1} << 30;
inline constexpr size_t kMostPacks = size_t{1} << (32 - kSlotBits);
inline constexpr size_t kMostWriters = 1 << 14;
inline constexpr size_t kMostOwners = 1 << 24;
inline constexpr size_t kShards = 256;
inline constexpr size_t kBufferBytes = kMostSlots * kBlockBytes;

using Lock = std::atomic<bool>;

struct Entry {
  // A count that has come so far stays, and so does its block.
  static constexpr uint32_t kForever = uint32_t{1} << 31;

  Name name;
  BlockId next;  // In its bucket, or among its shard's free entries.
  std::atomic<Place> place;
  std::atomic<uint32_t> references;  // It goes from 0 and to 0 only under its shard's lock.
  uint32_t owner;                    // The guest that stored it first.
};

// The names that end in the same bits. An entry stays with its shard for good.
struct alignas(64) Shard {
  Lock lock;
  uint32_t entries;
  uint32_t splits;  // It has one bucket more than this.
  BlockId free;
};

struct Slot {
  BlockId block;  // Once its pack is sealed, the entry says whether the block is still here.
  uint32_t end;   // As Listed has it. While the pack is open, it links the free slots, counted from 1.
  uint64_t sum;
};

struct alignas(64) Pack {
  enum class State : uint8_t {
    kFree,    // Or being removed.
    kOpen,    // Its writer fills its buffer, and fills again the slots whose blocks have died.
    kSealed,  // Its slots no longer change.
    kBusy,    // One thread is making it, or its file.
    kStored,
    kEmptying,  // It is stored, and one thread is moving its blocks to another.
  };

  Lock lock;
  std::atomic<State> state;
  std::atomic<uint32_t> buffer;    // From 1, while its blocks can be read from there.
  std::atomic<uint32_t> live;      // Its blocks that something refers to.
  std::atomic<uint32_t> pins;      // While it has any, its file stays.
  std::atomic<bool> is_thinned;    // By a Merger.
  std::atomic<bool> is_published;  // Its file has had a second name.
  std::atomic<bool> is_final;  // It is saved with the guests' final files, so moving its blocks would only double them.
  uint32_t writer;
  uint32_t slots;
  uint32_t most_slots;
  uint32_t free_slot;             // From 1.
  std::atomic<uint32_t> written;  // The blocks for its file. Of another host's, only those that have been used here.
  PackNumber next_free;
  uint64_t serial;  // Its file's name. No other pack of the Store has it.
  std::atomic<PackId> id;
  // While it is pinned. If that is not its id, it is that of its heir: a pack with the same slots but no dead blocks.
  std::atomic<PackId> listed_as;
  std::atomic<PackNumber> heir;  // Once that is made. This pack then has a pin on it, and no file.
  PackSummary summary;           // The checksum is 0 until someone needs it, if the pack came from a checkpoint.
};

struct alignas(64) Writer {
  PackNumber open_pack;  // The last that it opened, and how large that may grow.
  uint32_t most_slots;
  std::atomic<uint32_t> late_deaths;  // Since then, of its blocks in sealed packs.
};

struct Header : RoomTally {
  NameKey key;
  std::array<char, PATH_MAX> folder;
  uint64_t first_id;
  uint32_t host;
  uint32_t writers;
  std::atomic<bool> is_abandoned;
  std::atomic<uint32_t> bell;  // A futex, which counts up whenever a Keeper may have work.
  std::atomic<uint64_t> packs_removed;
  alignas(64) std::atomic<BlockId> last_block;

  alignas(64) Lock lock;
  std::atomic<PackNumber> last_pack;
  PackNumber free_pack;
  uint64_t last_serial;
  uint32_t free_buffers;
  std::array<uint32_t, 3 * kMostWriters> buffers;  // The free ones. The last to be freed is the first to be used.
  Lock adopting;                                   // It comes before the others, and alone is held across calls.
};

struct Tables {
  // The writer of the packs that a Merger has brought.
  static constexpr uint32_t kAnotherHost = kMostWriters - 1;

  Header header;
  Hints hints;
  std::array<Shard, kShards> shards;
  std::array<Writer, kMostWriters> writers;
  std::array<std::atomic<uint32_t>, kMostOwners> owned;
  std::array<Pack, kMostPacks> packs;
  std::array<std::array<BlockId, kShards>, 2 * kMostBlocks / kShards> buckets;
  std::array<Entry, kMostBlocks> entries;
  // For each pack that is to have an heir, a bit for each slot that a Listing has named.
  std::array<std::array<std::atomic<uint64_t>, kMostSlots / 64>, kMostPacks> listed;
  alignas(kBlockBytes) std::array<Slot, kMostPacks * kMostSlots> slots;
  // The buffers follow.

  [[nodiscard]] uint8_t* block_in(uint32_t buffer, uint32_t slot) {
    return reinterpret_cast<uint8_t*>(this + 1) + (buffer - 1) * kBufferBytes + slot * kBlockBytes;
  }
  [[nodiscard]] uint32_t start_of(Place place) const { return slot_of(place) == 0 ? 0 : slots[place - 1].end; }
  [[nodiscard]] bool is_live(Place place) const {
    return slots[place].block != kZeros && entries[slots[place].block].place == place;
  }
  [[nodiscard]] bool is_listed(Place place) const {
    return (listed[pack_of(place)][slot_of(place) / 64] >> place % 64 & 1) != 0;
  }
  void mark_as_listed(Place place) { listed[pack_of(place)][slot_of(place) / 64] |= uint64_t{1} << place % 64; }
  [[nodiscard]] Shard& shard_of(const Name& name) { return shards[name.low % kShards]; }
  [[nodiscard]] std::filesystem::path path_of(uint64_t serial) const;
  [[nodiscard]] uint32_t slots_in_a_full_pack() const;
  // For a pack that is about to get its file. Returns the path of that.
  [[nodiscard]] std::filesystem::path make_folder_for(const Pack& pack) const;

  // Needs the pack's lock.
  void seal(PackNumber number);
  // The same, before its first pin.
  void promise_heir(PackNumber number);
  void free_buffer_of(Pack& pack);
  // It is kBusy and has no buffer.
  PackNumber make_pack(uint32_t writer);
  // Makes a file that is elsewhere one of its packs, unless it has that pack already, and pins it.
  PackNumber enter(PackId id, const PackFile& file, const std::filesystem::path& path, uint32_t writer);
  // It must be kFree.
  void free_pack(PackNumber number);
  void unpin(PackNumber number);

  void ring();

 private:
  [[nodiscard]] PackId id_for(uint64_t serial) const;
};

class Locked {
 public:
  Locked(const Tables& tables, Lock& lock) : lock_(lock) {
    if (lock.exchange(true, std::memory_order_acquire)) [[unlikely]] {
      wait(tables);
    }
  }
  Locked(const Locked&) = delete;
  ~Locked() { lock_.store(false, std::memory_order_release); }

 private:
  void wait(const Tables& tables);

  Lock& lock_;
};

inline std::string damage_to(const std::filesystem::path& pack) {
  return "this host's disk has changed " + pack.string() + ", which holds a guest's file";
}

// For what takes as long as a write to the disk.
void rest(const Tables& tables);

}  // namespace simclock::blocks
