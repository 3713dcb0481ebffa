#include "cluster/protocol/deployment.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

// Each try weighs the room of all hosts.
constexpr size_t kHomesToTry = 3;

engine::Plan part_of(engine::Plan plan, const Shares& shares) {
  std::erase_if(plan.workers, [&](const engine::WorkerSummary& worker) { return !shares.contains(worker.host); });
  return plan;
}

engine::Plan placed_on(engine::Plan plan, const std::map<Share, HostId>& homes) {
  plan.details.clear();
  plan.details.shrink_to_fit();
  for (engine::WorkerSummary& worker : plan.workers) {
    worker.host = homes.contains(worker.host) ? homes.at(worker.host) : worker.host;
  }
  return plan;
}

}  // namespace

engine::Plan Deployment::placed() const { return placed_on(plan, replay.value_or(Replay{}).homes); }

engine::Plan Deployment::restored() const {
  return replay ? placed_on(part_of(plan, replay->lost), replay->homes) : handover ? arrivals : placed();
}

void Survivors::on_promised(HostId host, const Promised& promise) {
  for (const Share share : present_.shares_on(host)) {
    if (!promise.survivors.contains(share) || promise.survivors.at(share) != epoch_) {
      ended_.insert(share);
    }
  }
}

Shares Survivors::missing(const Team& team) const {
  Shares shares = ended_;
  const Hosts barred = team.roster.barred();
  for (const auto& [share, home] : present_.homes) {
    if (!team.members.contains(home) || barred.contains(home)) {
      shares.insert(share);
    }
  }
  return shares;
}

bool Survivors::still_suit(const Replay& replay, const Team& team) const {
  // Survivors would else take the next checkpoint's number for that of one ordered since.
  return !are_standing_ && replay.checkpoints_ordered == present_.checkpoints_ordered && missing(team) == replay.lost;
}

std::optional<Deployment> Survivors::hand_over(const Team& team, const CheckpointManifest& from,
                                               engine::Plan next) const {
  std::map<Share, HostId> homes = present_.homes;
  std::ranges::for_each(missing(team), [&](Share share) { homes.erase(share); });
  Handover handover = match_workers(plan_, homes, next);
  engine::Plan arrivals = arrivals_in(next, plan_, handover.heirs);
  if (from.id != checkpoint_ || !team.io.has_room_to_rehearse(team.members, from, arrivals)) {
    return std::nullopt;
  }
  Hosts dismissed;
  for (const auto& [share, home] : present_.homes) {
    if (team.voters.contains(home) && !next.neighbours.contains(home)) {
      dismissed.insert(home);
    }
  }
  return Deployment{std::move(next), {}, std::move(handover), std::move(arrivals), std::move(dismissed)};
}

std::optional<Deployment> Survivors::deploy(const Team& team, const CheckpointManifest& from) const {
  const Shares lost = missing(team);
  if (are_standing_ || lost.size() == present_.homes.size() || from.id != checkpoint_) {
    return std::nullopt;
  }
  Replay replay = present_;
  std::ranges::for_each(lost, [&](Share share) { replay.homes.erase(share); });
  for (const Share share : lost) {
    const auto home = find_home(share, replay, team, from);
    if (!home) {
      return std::nullopt;
    }
    replay.lost.insert(share);
    replay.homes[share] = *home;
  }
  return Deployment{plan_, std::move(replay)};
}

// The host with the fewest workers, since the run goes on there; and of those, the one that has least to fetch.
std::optional<HostId> Survivors::find_home(Share share, const Replay& so_far, const Team& team,
                                           const CheckpointManifest& from) const {
  std::map<HostId, std::pair<size_t, uint64_t>> burdens;
  std::set<engine::PackId> packs;
  for (const engine::WorkerSummary& worker : plan_.workers) {
    if (const auto home = so_far.homes.find(worker.host); home != so_far.homes.end()) {
      ++burdens[home->second].first;
    }
    for (const GuestId guest : worker.guests) {
      if (worker.host == share && from.packs.contains(guest)) {
        packs.insert(from.packs.at(guest).begin(), from.packs.at(guest).end());
      }
    }
  }
  std::vector<HostId> hosts;
  std::ranges::set_difference(team.members, team.roster.barred(), std::back_inserter(hosts));
  for (const StoredFile& piece : from.pieces) {
    if (const auto pack = engine::pack_at(piece.name); pack && packs.contains(*pack)) {
      for (const HostId host : hosts) {
        const Stock* stock = team.roster.stocks().of(host);
        burdens[host].second += stock != nullptr && stock->inventory.contains(piece.name) ? 0 : piece.length;
      }
    }
  }
  std::ranges::stable_sort(hosts, {}, [&](HostId host) { return burdens[host]; });
  hosts.resize(std::min(hosts.size(), kHomesToTry));
  Replay tried = so_far;
  tried.lost.insert(share);
  const auto home =
      std::ranges::find_if(hosts, [&, part = part_of({.workers = plan_.workers}, tried.lost)](HostId host) {
        tried.homes[share] = host;
        return team.io.has_room_to_rehearse(team.members, from, placed_on(part, tried.homes));
      });
  return home == hosts.end() ? std::nullopt : std::optional(*home);
}

}  // namespace simclock::cluster
