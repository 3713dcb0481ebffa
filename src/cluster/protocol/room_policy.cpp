#include "cluster/protocol/room_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/disk_reserve.h"
#include "base/error.h"
#include "base/overloaded.h"
#include "cluster/protocol/room_judge.h"
#include "records/format/interval.h"
#include "scenario/units.h"

namespace simclock::cluster {

Decision RoomPolicy::on_shortage(const EpochDriver& driver, const Shortage& shortage) {
  unjudged_.insert(shortage);
  if (driver.is_cramped()) {
    return GoOn{};
  }
  members_ = driver.team().members;
  const bool is_beside_checkpoint =
      shortage.of != Shortage::Of::kMemory && (driver.checkpointing() || driver.lacked_room());
  beside_checkpoints_ = is_beside_checkpoint ? beside_checkpoints_ + 1 : 0;
  if (driver.proposal().ledger.checkpoint.epoch == driver.team().epoch && !driver.proposal().manifest.pieces.empty()) {
    shortages_.forget_earlier();
  }
  const std::string cause = blame(shortage.host, shortage.reason);
  return shortage.of == Shortage::Of::kMemory ? Decision(Restart{host_name(shortage.host), cause})
                                              : MakeRoom{shortage.host, cause};
}

// If another fault ended the epoch, the next may keep its plan. To meet this again would then prove nothing.
void RoomPolicy::on_late_shortage(const Shortage& shortage) {
  if (!unjudged_.empty()) {
    unjudged_.insert(shortage);
  }
}

Decision RoomPolicy::judge(const Team& team, const History& history, Instant reached, Instant& no_checkpoint_before) {
  std::set<Shortage> met = std::exchange(unjudged_, {});
  std::ranges::for_each(met, std::bind_front(&StockBook::note_shortage, &roster_.stocks()));
  std::erase_if(met, [&](const Shortage& each) { return !team.members.contains(each.host); });
  if (met.empty()) {
    return GoOn{};
  }
  // The room of hosts that stall is better than too little.
  const Hosts avoided = roster_.where(&HostStanding::is_avoided);
  std::ranges::for_each(avoided, [this](HostId host) { roster_.of(host).stalls.stop_avoiding(); });
  if (!avoided.empty() || !std::ranges::includes(members_, team.members)) {
    shortages_.forget_earlier();
  }
  std::set<Shortage> hopeless = shortages_.count(met, history.ledger.shown_until);
  std::ranges::copy_if(met, std::inserter(hopeless, hopeless.end()), [this](const Shortage& each) {
    return has_more_records_than(policy_.limits, roster_.stocks().of(each.host));
  });
  // Once may be chance, and another plan may leave room for both. Twice as far, so that little is repeated for this.
  if (beside_checkpoints_ > (hopeless.empty() ? 1 : 0) && reached > std::max(no_checkpoint_before, put_off_at_) &&
      !history.ledger.outcome) {
    put_off_at_ = reached;
    no_checkpoint_before = reached + std::min(reached - history.manifest.id.at + records::kInterval, kNever - reached);
    io_.warn("checkpoints took room that the guests' files or the records needed, so the run took none for a while");
    return GoOn{};
  }
  if (hopeless.empty()) {
    return GoOn{};
  }
  if (std::ranges::any_of(hopeless, &Shortage::is_of_guests) && roster_.lift_bars(history.ledger.shown_until)) {
    shortages_.start_over();
    return GoOn{};
  }
  Hosts away = roster_.where(&HostStanding::is_listed);
  std::erase_if(away, [this](HostId host) { return roster_.is_connected(host); });
  const auto least_fill = [this](const Hosts& hosts) {
    try {
      return io_.least_fill(hosts, {});
    } catch (const InputError&) {
      return std::numeric_limits<double>::infinity();
    }
  };
  return std::visit(Overloaded{[this](GiveUpCheckpoint) -> Decision {
                                 fallback_.give_up_for_room();
                                 shortages_.start_over();
                                 return GoOn{};
                               },
                               [](auto ruling) -> Decision { return ruling; }},
                    judge_room({std::move(hopeless), team.members, std::move(away), team.voters, roster_.stocks(),
                                history, policy_, least_fill}));
}

// A warning is given only once, so each that follows a `free` has its own words.
void RoomPolicy::warn_of_records(const Ledger& ledger, const Stock& stock) {
  std::string records = "the records";
  if (const uint32_t freed = ledger.shelf.freed_epoch; freed > 0) {
    uint64_t bytes = 0;
    std::ranges::for_each(ledger.logs_on_hosts(), [&](const StoredFile& log) { bytes += log.length; });
    if (bytes <= std::max(stock.disk_free_bytes, kDiskReserve)) {
      return;  // The host has yet to remove the freed ones.
    }
    records += " since " + scenario::format_duration(ledger.end_of_epoch(freed) - kStart);
  }
  io_.warn(records + " have taken over half of a host's room; on a cluster, `simclock free` takes them off the hosts");
}

Decision RoomPolicy::review_stock(const EpochDriver& driver, HostId host) {
  const Stock& stock = *roster_.stocks().of(host);
  // Freeing takes a checkpoint, so it must come while one still fits.
  if (bytes_of_logs(stock) > std::max(stock.disk_free_bytes, kDiskReserve)) {
    warn_of_records(driver.proposal().ledger, stock);
  }
  const uint64_t most = policy_.limits.disk_bytes;
  if (most > 0 && bytes_of_run(stock) > most / 2) {
    io_.give_up_spare_copy();
  }
  if (most == 0 || bytes_of_run(stock) <= most || !driver.running() || !driver.has_committed() || driver.finishing() ||
      driver.proposal().ledger.outcome) {
    return GoOn{};
  }
  return on_shortage(driver, {Shortage::Of::kDisk, host,
                              fmt::format("it has {} of the run, which is more than the run's --disk of {}",
                                          scenario::format_bytes(bytes_of_run(stock)), scenario::format_bytes(most))});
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
