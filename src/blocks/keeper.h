#pragma once

#include <filesystem>
#include <vector>

#include "base/disk_reserve.h"
#include "blocks/pack_file.h"
#include "blocks/store.h"

namespace simclock::blocks {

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
  // Gives a pack that a Listing has pinned a second name, unless something has that name.
  PackSummary publish(PackNumber number, const std::filesystem::path& as, RoomFor purpose = RoomFor::kRecords);
  void unpin(PackNumber number);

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

  Reservation reserve(RoomFor purpose, uint64_t bytes);
  void move_blocks_out_of(const std::vector<PackNumber>& packs);

  Tables& tables_;
};

}  // namespace simclock::blocks
