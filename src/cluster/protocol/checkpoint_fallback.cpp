#include "cluster/protocol/checkpoint_fallback.h"

#include <algorithm>
#include <utility>

namespace simclock::cluster {

bool CheckpointFallback::can_do_without(const std::string& file, const History& history, size_t voters) {
  if (!file.starts_with(kCheckpointsFolder) || !can_repeat_from_start(history)) {
    return false;
  }
  // One that a later checkpoint does not need is no loss, and the next epoch will not ask for it.
  if (std::ranges::count(history.manifest.pieces, file, &StoredFile::name) > 0) {
    damaged_ = DamagedPiece{history.manifest.id, file, voters};
  }
  return true;
}

// Disks that spoil every checkpoint must not keep the run going round for ever.
bool CheckpointFallback::can_repeat_from_start(const History& history) const {
  return policy_.repeatable &&
         (!last_lost_ || last_lost_->first == history.manifest.id || last_lost_->second < history.ledger.shown_until);
}

bool CheckpointFallback::is_lost(const Election& election, const History& history, size_t must_ask) const {
  return can_repeat_from_start(history) &&
         ((damaged_ && damaged_->checkpoint == history.manifest.id && damaged_->voters >= must_ask) ||
          (election.votes().size() >= must_ask && !election.holdings().unclaimed(history.manifest.pieces).empty()));
}

std::optional<Obstacle> CheckpointFallback::obstacle_to(const Election& election, const History& history,
                                                        size_t must_ask) const {
  const auto folder_holds = std::bind_front(&ProtocolIo::folder_holds, &io_);
  if (is_lost(election, history, must_ask)) {
    return election.obstacle({history.ledger}, folder_holds);
  }
  const auto obstacle = election.obstacle(history, folder_holds);
  const bool has_nobody_to_ask =
      damaged_ && damaged_->checkpoint == history.manifest.id && election.votes().size() <= damaged_->voters;
  return !obstacle && has_nobody_to_ask ? Obstacle::of_lost_file(damaged_->name) : obstacle;
}

bool CheckpointFallback::apply(const Election& election, History& history, Epoch epoch, size_t must_ask) {
  const bool was_lost = is_lost(election, history, must_ask);
  const bool lacks_room = std::exchange(lacks_room_, false);
  if ((!was_lost && !lacks_room) || history.ledger.outcome) {
    return false;
  }
  if (was_lost) {
    last_lost_.emplace(history.manifest.id, history.ledger.shown_until);
  }
  history.manifest = {.id = {epoch, kStart},
                      .files_read = history.manifest.files_read,
                      .bookmark = sightings_of(history.manifest.bookmark)};
  history.ledger.checkpoint = history.manifest.id;
  io_.warn(was_lost ? "no host had a sound copy of a piece of the checkpoint, so the run repeated from its start"
                    : "the disks had no room for the checkpoint beside the guests' files and the records, so it was "
                      "given up and the run repeated from its start");
  return !was_lost;
}

}  // namespace simclock::cluster
