#include "cluster/protocol/room_policy.h"

#include <fmt/format.h>

#include <numeric>

#include "base/disk_reserve.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

uint64_t bytes_of(const std::vector<StoredFile>& files) {
  return std::transform_reduce(files.begin(), files.end(), uint64_t{0}, std::plus{},
                               [](const StoredFile& file) { return file.length; });
}

}  // namespace

Decision RoomPolicy::on_shortage(const EpochDriver& driver, const Shortage& shortage) {
  if (driver.is_cramped()) {
    return GoOn{};
  }
  const bool of_memory = shortage.of == Shortage::Of::kMemory;
  const bool is_of_guests = shortage.is_of_guests();
  if (is_of_guests) {
    roster_.stocks().note_lack_of_room_for_guests();
  } else if (shortage.of == Shortage::Of::kRecords) {
    roster_.stocks().note_lack_of_room_for_records(shortage.host);
  }
  const std::string cause = blame(shortage.host, shortage.reason);
  const Instant shown_until = driver.proposal().ledger.shown_until;
  // The room of hosts that stall is better than too little.
  for (const HostId host : roster_.where(&HostStanding::is_avoided)) {
    roster_.of(host).stalls.stop_avoiding();
    shortages_.start_over();
  }
  if (driver.proposal().ledger.checkpoint.epoch == driver.team().epoch && !driver.proposal().manifest.pieces.empty()) {
    shortages_.forget_last();
  }
  const bool is_hopeless = shortages_.is_hopeless(shortage, shown_until);
  if (is_hopeless && is_of_guests && roster_.lift_bars(shown_until)) {
    shortages_.start_over();
  } else if (is_hopeless) {
    const Hosts& members = driver.team().members;
    if (shortage.of == Shortage::Of::kCopies && roster_.stocks().is_filled_by_others(shortage.host)) {
      return LeaveOut{shortage.host, shortage.reason, true};
    }
    if (of_memory || !would_fit_without_checkpoint(driver, shortage)) {
      // Its disk is much smaller or fuller than the others', which can go on without it.
      if (shortage.of == Shortage::Of::kRecords && !roster_.stocks().roomy_among(members).contains(shortage.host)) {
        return LeaveOut{shortage.host, shortage.reason, true};
      }
      return failure_for(driver, shortage);
    }
    fallback_.give_up_for_room();
    shortages_.start_over();
  }
  return of_memory ? Decision(Restart{host_name(shortage.host), cause}) : MakeRoom{shortage.host, cause};
}

// No write is refused for the limit, so no plan can hold back the records.
Decision RoomPolicy::review_stock(const EpochDriver& driver, HostId host) {
  const Stock& stock = *roster_.stocks().of(host);
  // Freeing takes a checkpoint, so it must come while one still fits.
  if (bytes_of_logs(stock) > std::max(stock.disk_free_bytes, kDiskReserve)) {
    io_.warn(
        "the records have taken over half of a host's room; on a cluster, `simclock free` takes them off the hosts");
  }
  const uint64_t most = policy_.limits.disk_bytes;
  if (most == 0 || bytes_of_run(stock) <= most || !driver.running() || !driver.has_committed() || driver.finishing() ||
      driver.proposal().ledger.outcome) {
    return GoOn{};
  }
  const Shortage shortage{host, Shortage::Of::kDisk,
                          fmt::format("it has {} of the run, which is more than the run's --disk of {}",
                                      scenario::format_bytes(bytes_of_run(stock)), scenario::format_bytes(most))};
  return bytes_of_logs(stock) > most ? failure_for(driver, shortage) : on_shortage(driver, shortage);
}

Verdict RoomPolicy::failure_for(const EpochDriver& driver, const Shortage& shortage) const {
  const size_t members = driver.team().members.size();
  Hosts away = roster_.where(&HostStanding::is_listed);
  std::erase_if(away, [this](HostId host) { return roster_.is_connected(host); });
  // Whatever was refused last is seldom what has taken the room.
  const Stock* stock = shortage.of == Shortage::Of::kMemory ? nullptr : roster_.stocks().of(shortage.host);
  const bool is_over_limit =
      stock != nullptr && policy_.limits.disk_bytes > 0 && bytes_of_run(*stock) > policy_.limits.disk_bytes;
  const std::optional<std::string> records = stock != nullptr ? blame_on_records(*stock) : std::nullopt;
  const bool is_true_too = is_over_limit || shortage.of == Shortage::Of::kCopies;
  const std::string reason = !records ? shortage.reason : is_true_too ? shortage.reason + "; " + *records : *records;
  Verdict verdict{
      Verdict::Kind::kFailed,
      fmt::format("the run does not fit on {} host{} ({}){}; once there is room, `simclock resume` can go on", members,
                  members == 1 ? "" : "s", blame(shortage.host, reason),
                  away.empty() ? "" : ", and has lost " + host_names(away)),
      shortage.is_of_guests() && !may_have_room(away, driver) ? Remedy::kNone : Remedy::kMoreHosts};
  verdict.cause = shortage.of == Shortage::Of::kMemory ? FailureCause::kFullMemory : FailureCause::kFullDisks;
  return verdict;
}

// By what they last said. One that this coordinator has never heard from may have any amount.
bool RoomPolicy::may_have_room(const Hosts& away, const EpochDriver& driver) const {
  constexpr double kEmptier = 0.9;
  if (away.empty() || std::ranges::any_of(away, [this](HostId host) {
        return roster_.stocks().of(host) == nullptr || roster_.stocks().is_filled_by_others(host);
      })) {
    return !away.empty();
  }
  Hosts all = driver.team().members;
  all.insert(away.begin(), away.end());
  return io_.least_fill(all, {}) <= std::max(engine::kFullHost, kEmptier * io_.least_fill(driver.team().members, {}));
}

// What was saved of a run that does not repeat rests on its checkpoint.
bool RoomPolicy::would_fit_without_checkpoint(const EpochDriver& driver, const Shortage& shortage) const {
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
bool RoomPolicy::moves_to_make_room(const EpochDriver& driver) {
  constexpr uint32_t kMostMovesInVain = 3;
  if (!driver.lacked_room()) {
    moves_for_room_ = driver.proposal().ledger.checkpoint.epoch == driver.team().epoch ? 0 : moves_for_room_;
    return false;
  }
  const bool moves =
      moves_for_room_ < kMostMovesInVain && !driver.finishing() &&
      io_.can_make_room_for_checkpoints(driver.team().members, driver.proposal().manifest, driver.plan());
  moves_for_room_ += moves ? 1 : 0;
  return moves;
}

}  // namespace simclock::cluster
