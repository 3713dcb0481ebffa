#pragma once

#include <span>
#include <vector>

#include "blocks/new_pack.h"

namespace simclock::blocks {

// Takes blocks out of stored packs, which the caller has claimed, into a new one. It throws as a Keeper does.
class Move {
 public:
  enum class Numbering : uint8_t { kAfresh, kKept };

  // The new pack gets the writer of that one.
  Move(Tables& tables, PackNumber like);

  [[nodiscard]] PackNumber number() const { return target_.number; }
  [[nodiscard]] Pack& target() const { return tables_.packs[target_.number]; }

  // As many of these slots as fit, which are in order.
  void copy(PackNumber origin, std::span<const uint32_t> slots, Numbering numbering = Numbering::kAfresh);
  void finish_file() { made_.finish(); }
  // After that. The blocks that are still where they were copied from are in the new pack from now on.
  void take_blocks();

 private:
  // If it is not finished it has no blocks, and is removed like any other.
  struct Target {
    Tables& tables;
    PackNumber number;
    ~Target() { tables.packs[number].state = Pack::State::kStored; }
  };

  Tables& tables_;
  Target target_;
  NewPack made_;
  std::vector<Place> origins_;
};

}  // namespace simclock::blocks
