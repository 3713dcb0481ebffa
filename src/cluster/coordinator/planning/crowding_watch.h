#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/stock.h"

namespace simclock::cluster {

// The fullest host of a plan.
struct Crowding {
  double fill = 0;
  std::vector<GuestId> guests;
  bool can_be_relieved = false;  // Another plan would be much emptier.
};

// Tells a crowding that calls for a move from one that passes by itself, as that of a temporary file does. See
// journal/decisions/cluster/when-guests-move-for-room.md.
class CrowdingWatch {
 public:
  enum class Patience : uint8_t { kNone, kSome };

  CrowdingWatch(double bearable_fill, Patience patience) : bearable_fill_(bearable_fill), patience_(patience) {}

  // It rises above each crowding that has passed by itself.
  [[nodiscard]] double bearable_fill() const { return bearable_fill_; }
  // For each look. `is_new_checkpoint`: it is the first since one was committed.
  bool calls_for_move(const Crowding& crowding, const GuestSizes& sizes, bool is_new_checkpoint, WallTime now);

 private:
  struct Peak {
    uint64_t bytes = 0;
    double fill = 0;
  };
  // Since every look has found a crowding that could be relieved.
  struct Spell {
    WallTime began;
    double first_fill = 0;
    uint32_t checkpoints = 0;
  };

  void learn_from_passed(const GuestSizes& sizes);

  double bearable_fill_;
  Patience patience_;
  std::map<std::vector<GuestId>, Peak> peaks_;  // Of the guests of each crowding, wherever they are now.
  std::optional<Spell> spell_;
  double last_fill_ = 1;
  double last_growth_ = 0;
};

}  // namespace simclock::cluster
