#include "cluster/coordinator/planning/host_speeds.h"

#include <algorithm>
#include <utility>

#include "engine/plan/cost_model.h"
#include "records/format/interval.h"

namespace simclock::cluster {
namespace {

using Evidence = HostSpeeds::Evidence;

// Time in the run queue is never quite zero.
constexpr double kUndisturbed = 0.85;
// Of a reading. A worker that wants less runs in bursts so short that any wait for a core dwarfs them.
constexpr double kLeastTellingDemand = 0.25;
constexpr double kMostAbsence = 0.99;
// Cores that are mostly idle have time stolen as they wake, which says little of how fast they would work.
constexpr double kLeastTellingUse = 0.6;
// Guests of one group differ by that much, as do warm caches and cold ones.
constexpr double kLeastUsualPace = 0.7;
// The share of their work that two hosts must spend on the same groups to be peers.
constexpr double kLeastLikeness = 0.7;
constexpr double kOutputKeptAfterAReading = 0.5;

double without_noise(double share) { return share > 0 && share < kUndisturbed ? share : 1; }

double share_left_by_hypervisor(const MachineTime& before, const MachineTime& after) {
  const double busy = in_seconds(after.busy - before.busy);
  const double wanted = busy + in_seconds(after.stolen - before.stolen);
  const double idle = in_seconds(after.idle - before.idle + after.awaiting_disk - before.awaiting_disk);
  return wanted > kLeastTellingUse * (wanted + idle) ? busy / wanted : 1;
}

// A nearly idle host can be cleared of being slow, but not found to be.
double share_of_a_core(const Evidence& seen, double last_known) {
  const double running = in_seconds(seen.after.running - seen.before.running);
  const double wanted = running + in_seconds(seen.after.queued - seen.before.queued);
  const double unstolen = share_left_by_hypervisor(seen.before.machine, seen.after.machine);
  const double share = running > 0 ? without_noise(running / wanted * unstolen) : 1;
  return wanted < kLeastTellingDemand * unstolen * seen.wall ? std::max(share, last_known) : share;
}

// Guests that use no CPU time have none counted. Nor have any before the first interval ends, when some hosts are
// further into starting their guests than others.
bool has_closed_an_interval(const engine::WorkerProgress& before, const engine::WorkerProgress& after) {
  return after.computed != before.computed ||
         (after.computed == 0ns && after.clock - before.clock > records::kInterval);
}

std::map<uint32_t, double> as_shares(std::map<uint32_t, double> counts) {
  double total = 0;
  std::ranges::for_each(counts, [&](const auto& count) { total += count.second; });
  std::ranges::for_each(counts, [&](auto& count) { count.second /= total; });
  return counts;
}

// Those whose work is divided among the groups about as it is on the usual host.
std::vector<HostId> find_peers(const std::map<HostId, Evidence>& evidence) {
  std::map<uint32_t, double> usual;
  for (const auto& [host, seen] : evidence) {
    std::ranges::for_each(as_shares(seen.sightings), [&](const auto& share) { usual[share.first] += share.second; });
  }
  usual = as_shares(std::move(usual));
  std::vector<HostId> peers;
  for (const auto& [host, seen] : evidence) {
    double likeness = 0;
    for (const auto& [group, share] : as_shares(seen.sightings)) {
      likeness += std::min(share, usual.at(group));
    }
    if (likeness >= kLeastLikeness) {
      peers.push_back(host);
    }
  }
  return peers;
}

}  // namespace

double HostSpeeds::work_between(const engine::WorkerProgress& before, const engine::WorkerProgress& after) {
  return in_seconds(after.computed - before.computed) +
         static_cast<double>(after.packets_sent - before.packets_sent) * engine::cost::kWakeUpSeconds;
}

void HostSpeeds::begin_epoch() {
  for (auto& [id, host] : hosts_) {
    host.counted.clear();
    host.output = {};
  }
}

// Guests' CPU time is counted as each interval closes, so only spans between two such counts have all their work.
void HostSpeeds::update(HostId id, const std::vector<engine::WorkerProgress>& workers, WallTime now) {
  Host& host = hosts_[id];
  for (size_t index = 0; index < workers.size(); ++index) {
    const engine::WorkerProgress& after = workers[index];
    if (index == host.counted.size()) {
      host.counted.emplace_back(now, after);
    } else if (has_closed_an_interval(host.counted[index].second, after)) {
      const auto [then, before] = std::exchange(host.counted[index], {now, after});
      host.output.work += work_between(before, after);
      host.output.busy += in_seconds(now - then - (after.waited - before.waited));
    }
  }
}

void HostSpeeds::judge(const std::map<HostId, Evidence>& evidence, WallTime now) {
  for (auto& [id, host] : hosts_) {
    host.earlier_speeds = {host.earlier_speeds[1], host.speed()};
    host.has_workers = evidence.contains(id);
    if (host.has_workers) {
      const Evidence& seen = evidence.at(id);
      host.share = share_of_a_core(seen, host.share);
      const double absence = in_seconds(seen.after.absent - seen.before.absent) / seen.wall;
      host.absence = absence > 1 - kUndisturbed ? std::min(absence, kMostAbsence) : 0;
      // Where Linux's counts explain a slow spell, they also tell when it is over.
      if (std::min(host.share, 1 - host.absence) < kLeastUsualPace) {
        host.output = {};
      }
    }
    if (host.pace < 1 && now >= host.pace_holds_until) {
      host.pace = 1;
      host.patience *= 2;
    }
  }
  compare_paces(evidence, now);
  for (auto& [id, host] : hosts_) {
    host.output = {host.output.work * kOutputKeptAfterAReading, host.output.busy * kOutputKeptAfterAReading};
  }
}

void HostSpeeds::compare_paces(const std::map<HostId, Evidence>& evidence, WallTime now) {
  std::vector<HostId> peers = find_peers(evidence);
  std::erase_if(peers, [&](HostId id) { return hosts_.at(id).output.work <= 0 || hosts_.at(id).output.busy <= 0; });
  if (peers.size() < 2) {
    return;
  }
  const auto rate_of = [&](HostId id) { return hosts_.at(id).output.work / hosts_.at(id).output.busy; };
  const auto busy_of = [&](HostId id) { return hosts_.at(id).output.busy / std::ssize(hosts_.at(id).counted); };
  std::ranges::sort(peers, {}, rate_of);
  const HostId usual = peers[peers.size() / 2];
  for (const HostId id : peers) {
    Host& host = hosts_.at(id);
    const double pace = rate_of(id) < kLeastUsualPace * rate_of(usual) ? rate_of(id) / rate_of(usual) : 1;
    // Guests that seldom run are slow on any host, since they find the caches cold.
    const bool holds_others_up =
        busy_of(id) > busy_of(usual) && busy_of(id) > kLeastTellingDemand * evidence.at(id).wall;
    if (holds_others_up) {
      host.pace = pace;
      host.pace_holds_until = now + host.patience;
    } else {
      host.pace = std::max(host.pace, pace);
    }
  }
}

std::vector<HostId> HostSpeeds::hosts_to_try() const {
  std::vector<HostId> ids;
  for (const auto& [id, host] : hosts_) {
    if (!host.has_workers && (host.share < 1 || host.absence > 0)) {
      ids.push_back(id);
    }
  }
  return ids;
}

void HostSpeeds::note_trial(HostId id, double share_of_a_core) {
  if (Host& host = hosts_[id]; !host.has_workers) {
    host.share = without_noise(share_of_a_core);
    host.absence = 0;
  }
}

std::map<HostId, double> HostSpeeds::speeds() const {
  std::map<HostId, double> speeds;
  for (const auto& [id, host] : hosts_) {
    speeds[id] = host.speed();
  }
  return speeds;
}

// The first reading of a slow spell has only a part of it.
std::map<HostId, double> HostSpeeds::lasting_speeds() const {
  std::map<HostId, double> speeds;
  for (const auto& [id, host] : hosts_) {
    speeds[id] = host.earlier_speeds[0] < 1 ? std::max(host.earlier_speeds[1], host.speed()) : 1;
  }
  return speeds;
}

double HostSpeeds::worth_of_cpu(HostId id) const { return std::min(hosts_.at(id).pace / hosts_.at(id).share, 1.0); }

std::map<HostId, double> HostSpeeds::absences() const {
  std::map<HostId, double> absences;
  for (const auto& [id, host] : hosts_) {
    if (host.absence > 0) {
      absences[id] = host.absence;
    }
  }
  return absences;
}

}  // namespace simclock::cluster
