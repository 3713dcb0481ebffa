// The Leader's part that answers a lack of memory or disk: with another plan, and at worst without the checkpoint.

#include <fmt/format.h>

#include <numeric>

#include "base/disk_reserve.h"
#include "cluster/protocol/leader.h"

namespace simclock::cluster {
namespace {

uint64_t bytes_of(const std::vector<StoredFile>& files) {
  return std::transform_reduce(files.begin(), files.end(), uint64_t{0}, std::plus{},
                               [](const StoredFile& file) { return file.length; });
}

}  // namespace

void Leader::on_shortage(const Shortage& shortage) {
  if (!driver_ || driver_->is_cramped()) {
    return;
  }
  EpochDriver& driver = *driver_;
  const bool of_memory = shortage.of == Shortage::Of::kMemory;
  const bool is_of_guests = of_memory || shortage.of == Shortage::Of::kDisk;
  if (is_of_guests) {
    roster_.stocks().note_lack_of_room_for_guests();
  } else if (shortage.of == Shortage::Of::kRecords) {
    roster_.stocks().note_lack_of_room_for_records(shortage.host);
  }
  const std::string cause = fmt::format("{}: {}", host_name(shortage.host), shortage.reason);
  const Instant shown_until = driver.proposal().ledger.shown_until;
  // The room of hosts that stall is better than too little.
  for (const HostId host : avoided_) {
    stalls_.stop_avoiding(host);
    shortages_.start_over();
  }
  const bool is_hopeless = shortages_.is_hopeless(shortage, shown_until);
  if (is_hopeless && is_of_guests && lift_bars(shown_until)) {
    shortages_.start_over();
  } else if (is_hopeless) {
    const size_t members = driver.team().members.size();
    if (shortage.of == Shortage::Of::kCopies && roster_.stocks().is_filled_by_others(shortage.host)) {
      return suspend(shortage.host, shortage.reason);
    }
    const bool can_help = !of_memory && would_fit_without_checkpoint(driver, shortage);
    // Its disk is much smaller or fuller than the others', which can go on without it.
    if (!can_help && shortage.of == Shortage::Of::kRecords &&
        !roster_.stocks().roomy_among(driver.team().members).contains(shortage.host)) {
      return suspend(shortage.host, shortage.reason);
    }
    if (!can_help) {
      return end({Verdict::Kind::kFailed,
                  fmt::format("the run does not fit on {} host{} ({}); once there is room, `simclock resume` can go on",
                              members, members == 1 ? "" : "s", cause)});
    }
    gives_up_checkpoint_ = true;
    shortages_.start_over();
  }
  if (of_memory) {
    return recover(host_name(shortage.host), cause, now_);
  }
  last_cause_ = cause;
  recoveries_.fault(host_name(shortage.host), cause, now_);
  driver.make_room();
}

// What was saved of a run that does not repeat rests on its checkpoint.
bool Leader::would_fit_without_checkpoint(const EpochDriver& driver, const Shortage& shortage) {
  const History& history = driver.proposal();
  const Hosts& members = driver.team().members;
  if (!policy_.repeatable || history.manifest.pieces.empty()) {
    return false;
  }
  if (shortage.of == Shortage::Of::kRecords) {
    const Stock* stock = roster_.stocks().of(shortage.host);
    return stock != nullptr && bytes_of_checkpoints(*stock) > kDiskReserve;
  }
  // At most one host's logs lack a copy.
  return shortage.of == Shortage::Of::kCopies
             ? bytes_of(history.manifest.pieces) * members.size() >= bytes_of(history.ledger.logs())
             : io_.least_fill(members, {}) <= engine::kFullHost;
}

// Sizes are only estimates, so a move may gain nothing.
bool Leader::moves_to_make_room(const EpochDriver& driver) {
  constexpr uint32_t kMostMovesInVain = 3;
  if (!driver.lacked_room()) {
    moves_for_room_ = driver.proposal().ledger.checkpoint.epoch == epoch_ ? 0 : moves_for_room_;
    return false;
  }
  const bool moves =
      moves_for_room_ < kMostMovesInVain && !driver.finishing() &&
      io_.can_make_room_for_checkpoints(driver.team().members, driver.proposal().manifest, driver.plan());
  moves_for_room_ += moves ? 1 : 0;
  return moves;
}

// Time 0 is always a checkpoint. After a lack of room the next waits until the run is twice as far, so that no more
// than half of all work is ever repeated for this.
void Leader::give_up_checkpoint(const Election& election, History& history) {
  const bool is_lost = has_lost_checkpoint(election, history);
  const bool lacks_room = std::exchange(gives_up_checkpoint_, false);
  if ((!is_lost && !lacks_room) || history.ledger.outcome) {
    return;
  }
  const CheckpointId given_up = history.manifest.id;
  history.manifest = {.id = {epoch_, kStart}, .files_read = history.manifest.files_read};
  history.ledger.checkpoint = history.manifest.id;
  if (is_lost) {
    last_lost_.emplace(given_up, history.ledger.shown_until);
    return io_.warn("no host had a sound copy of a piece of the checkpoint, so the run repeated from its start");
  }
  const Instant reached = std::max(recoveries_.high_water(), history.ledger.shown_until);
  policy_.no_checkpoint_before = reached + std::min(reached - kStart, kNever - reached);
  io_.warn(
      "the disks had no room for the checkpoint beside the guests' files and the records, so it was given up and "
      "the run repeated from its start");
}

}  // namespace simclock::cluster
