#pragma once

#include <map>
#include <set>
#include <vector>

#include "blocks/store.h"

namespace simclock::blocks {

// What the numbers in some Places stand for.
using PackIds = std::map<PackNumber, PackId>;

// Says where blocks are, for a list that is to outlive the Store. Each pack that it names is sealed, and is pinned
// until someone calls Keeper::unpin. So the list stays true although the blocks die or move.
//
// For a pack with many dead blocks it gives the id of an heir, which Keeper::publish makes. That has the same slots, so
// nobody has to wait for it here.
class Listing {
 public:
  explicit Listing(const Store& store);

  // kNowhere for zeros.
  [[nodiscard]] Place place_of(BlockId block);
  // Those that it has named since the last call.
  [[nodiscard]] PackIds take_packs();
  // All that it has ever named.
  [[nodiscard]] const PackIds& pinned() const { return pinned_; }

 private:
  enum class Use : uint8_t { kNone, kEarlier, kRecent };

  void name_if_it_has(BlockId block, PackNumber number);
  // Needs the pack's lock.
  void pin(PackNumber number);

  Tables& tables_;
  std::set<PackNumber> wasteful_;  // Those that are to have heirs.
  std::vector<Use> uses_;          // By number.
  PackIds recent_;
  PackIds pinned_;
};

}  // namespace simclock::blocks
