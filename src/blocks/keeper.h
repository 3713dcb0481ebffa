#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/disk_reserve.h"
#include "blocks/pack_file.h"
#include "blocks/store.h"

namespace simclock::blocks {

// The slots are in order.
using SlotsByPack = std::map<PackNumber, std::vector<uint32_t>>;

// Writes a Store's sealed packs to the disk, and takes back the room of dead blocks. The agent's threads do so while
// the workers go on, and a worker does when they have fallen behind. Any number may work at once.
//
// A disk's error throws std::system_error, a refusal by its account NoRoom, and damage std::runtime_error. None loses a
// block.
class Keeper {
 public:
  explicit Keeper(const Store& store) : tables_(*store.tables_) {}

  // Does some work, and returns false if there was none.
  bool work();
  // For a writer that has found memory full. It may have to try more than once.
  void make_room();

  // The most that publishing it takes of the disk.
  [[nodiscard]] uint64_t unwritten_bytes(PackNumber number) const;
  // Gives a pack that a Listing has pinned, or its heir, a second name, unless something has that name.
  PackSummary publish(PackNumber number, const std::filesystem::path& as, RoomFor purpose = RoomFor::kRecords);
  void unpin(PackNumber number);
  // What may be taken of the disk only to spare room later.
  [[nodiscard]] uint64_t spare_bytes() const;

  // For the blocks of final files, which are in these slots of pinned packs. Where they take under half of a
  // pack, they move into a new one if there is room. Each stays where it then is, whoever else has it in a final file.
  // Returns whether all are still in these slots.
  [[nodiscard]] bool gather_final_blocks(const SlotsByPack& wanted);

  // Returns once there may be more work than when `rings` was asked.
  [[nodiscard]] uint32_t rings() const;
  void await_ring(uint32_t rings) const;
  void ring();
  // Once the workers have been killed. From then on, every call that would wait throws instead.
  void abandon();

 private:
  enum class Haste : uint8_t { kNone, kSomeoneWaits };

  // Each returns whether it has done anything.
  bool write_one(Haste haste);
  bool write(PackNumber number, Haste haste, RoomFor purpose = RoomFor::kFiles);
  bool remove_dead();
  bool remove_if_dead(PackNumber number);
  bool collect(double most_stored_for_each_used);

  // It waits for others' reservations, so the caller must have none.
  Reservation reserve(RoomFor purpose, uint64_t bytes);

  // These are for a pinned pack.
  void await_file(PackNumber number, RoomFor purpose);
  // The one that has the id which its listings give.
  [[nodiscard]] PackNumber pack_as_listed(PackNumber number);
  // Returns false if there is no room for one.
  [[nodiscard]] bool make_heir(PackNumber number);
  // Nothing if these slots should stay where they are.
  [[nodiscard]] std::optional<Reservation> room_to_gather(PackNumber number, std::span<const uint32_t> slots);
  // Returns false if the disk has refused that, and they stay for good.
  [[nodiscard]] bool move_to_a_final_pack(const SlotsByPack& leaving);

  Tables& tables_;
};

}  // namespace simclock::blocks
