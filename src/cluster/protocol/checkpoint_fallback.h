#pragma once

#include "cluster/protocol/election.h"

namespace simclock::cluster {

// Time 0 is always a checkpoint. This decides when a run gives up its last one, and repeats from its start.
class CheckpointFallback {
 public:
  CheckpointFallback(const Policy& policy, ProtocolIo& io) : policy_(policy), io_(io) {}

  // None of so many `voters` has a sound copy of the file.
  bool can_do_without(const std::string& file, const History& history, size_t voters);
  void give_up_for_room() { lacks_room_ = true; }

  // Why the run cannot go on with those who have promised, even from its start. A checkpoint counts as lost only once
  // `must_ask` hosts have been asked for it.
  [[nodiscard]] std::optional<Obstacle> obstacle_to(const Election& election, const History& history,
                                                    size_t must_ask) const;
  // Takes the checkpoint out of `history`, if it must go. Returns whether that was for room.
  bool apply(const Election& election, History& history, Epoch epoch, size_t must_ask);
  void begin_epoch() { damaged_.reset(); }

 private:
  [[nodiscard]] bool can_repeat_from_start(const History& history) const;
  [[nodiscard]] bool is_lost(const Election& election, const History& history, size_t must_ask) const;

  struct DamagedPiece {
    CheckpointId checkpoint;
    std::string name;
    size_t voters;  // How many had no sound copy.
  };

  const Policy& policy_;
  ProtocolIo& io_;
  bool lacks_room_ = false;
  std::optional<DamagedPiece> damaged_;
  // The last checkpoint that was given up as lost, and how much had been shown then.
  std::optional<std::pair<CheckpointId, Instant>> last_lost_;
};

}  // namespace simclock::cluster
