#pragma once

#include <span>
#include <vector>

#include "engine/planner.h"

namespace simclock::engine {

// The hosts' memory and disks, as guests are seated on them. A host needs its guests' memory, every pack of
// theirs that it does not have, and the rest of their files. A *fill* is what is needed, as a share of the room that
// there is.
class Room {
 public:
  // `request` must outlive it.
  explicit Room(const PlanRequest& request);
  Room(const PlanRequest& request, const std::vector<WorkerSummary>& workers);

  // Guests that are seated together.
  struct Party {
    GuestSize size;
    std::vector<uint32_t> packs;
    uint64_t bytes_in_packs = 0;
  };
  [[nodiscard]] Party party_of(std::span<const GuestId> guests) const;

  [[nodiscard]] uint64_t bytes_to_fetch(uint32_t host, const Party& party) const;
  // Of the host's memory or disk, whichever would be fuller.
  [[nodiscard]] double fill_with(uint32_t host, const Party& party) const;
  // Of the host's disk, if it had a checkpoint of its guests beside their files.
  [[nodiscard]] double checkpoint_fill_with(uint32_t host, const Party& party) const;
  void seat(uint32_t host, const Party& party);

  // Of the fullest host that has guests.
  [[nodiscard]] double fill() const { return fill_; }
  [[nodiscard]] double checkpoint_fill() const { return checkpoint_fill_; }
  // Whether the disks could keep a checkpoint of all guests twice over, wherever those are seated.
  [[nodiscard]] bool has_room_for_two_copies() const;
  // On the slowdown, for leaving little room to grow or to write checkpoints. 1 if there is plenty.
  [[nodiscard]] double surcharge() const;

 private:
  struct DiskUse {
    GuestSize guests;
    uint64_t bytes_in_packs = 0;
    uint64_t fetched = 0;
    uint64_t packs_there = 0;
  };

  [[nodiscard]] DiskUse use_of(uint32_t disk) const;

  const PlanRequest& request_;
  std::map<uint32_t, uint64_t> memory_;  // By machine.
  std::map<uint32_t, DiskUse> disks_;
  std::vector<std::set<uint32_t>> fetched_;  // By host.
  double fill_ = 0;
  double checkpoint_fill_ = 0;
};

// Guests are taken to be comfortable on a host where they could double.
inline constexpr double kComfortableFill = 0.5;

}  // namespace simclock::engine
