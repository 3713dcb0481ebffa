#include "cluster/protocol/handover.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

std::map<GuestId, uint32_t> workers_by_guest(const engine::Plan& plan) {
  std::map<GuestId, uint32_t> workers;
  for (uint32_t worker = 0; worker < plan.workers.size(); ++worker) {
    std::ranges::for_each(plan.workers[worker].guests, [&](GuestId guest) { workers[guest] = worker; });
  }
  return workers;
}

struct Match {
  engine::Heirs heirs;
  uint64_t kept_bytes = 0;
};

// The pairs that have most in common come first. A process that keeps no guest still has its translations.
Match match_share(const engine::Plan& present, const std::map<GuestId, uint32_t>& owners, Share share,
                  const engine::Plan& next, HostId host) {
  std::map<std::pair<uint32_t, uint32_t>, uint64_t> in_common;
  std::vector<uint32_t> processes;
  for (uint32_t worker = 0; worker < present.workers.size(); ++worker) {
    present.workers[worker].host == share ? processes.push_back(worker) : void();
  }
  for (uint32_t heir = 0; heir < next.workers.size(); ++heir) {
    const engine::WorkerSummary& worker = next.workers[heir];
    if (worker.host != host) {
      continue;
    }
    std::ranges::for_each(processes, [&](uint32_t process) { in_common[{heir, process}]; });
    for (size_t at = 0; at < worker.guests.size(); ++at) {
      if (const auto pair = in_common.find({heir, owners.at(worker.guests[at])}); pair != in_common.end()) {
        pair->second += 1 + (worker.sizes.empty() ? 0 : worker.sizes[at].memory_bytes + worker.sizes[at].file_bytes);
      }
    }
  }
  std::vector<std::pair<std::pair<uint32_t, uint32_t>, uint64_t>> pairs(in_common.begin(), in_common.end());
  std::ranges::stable_sort(pairs, std::greater{}, [](const auto& pair) { return pair.second; });
  Match match;
  std::set<uint32_t> taken;
  for (const auto& [pair, bytes] : pairs) {
    if (!match.heirs.contains(pair.first) && taken.insert(pair.second).second) {
      match.heirs.insert(pair);
      match.kept_bytes += bytes;
    }
  }
  return match;
}

}  // namespace

Handover match_workers(const engine::Plan& present, const std::map<Share, HostId>& homes, const engine::Plan& next) {
  const std::map<GuestId, uint32_t> owners = workers_by_guest(present);
  std::map<HostId, Match> best;
  Handover handover;
  for (const auto& [share, host] : homes) {
    Match match = match_share(present, owners, share, next, host);
    if (!match.heirs.empty() && (!best.contains(host) || match.kept_bytes > best.at(host).kept_bytes)) {
      best[host] = std::move(match);
      handover.kept[host] = share;
    }
  }
  for (auto& [host, match] : best) {
    handover.heirs.merge(match.heirs);
  }
  return handover;
}

engine::Plan arrivals_in(const engine::Plan& next, const engine::Plan& present, const engine::Heirs& heirs) {
  const std::map<GuestId, uint32_t> owners = workers_by_guest(present);
  engine::Plan arrivals{.workers = next.workers};
  for (const auto& [heir, process] : heirs) {
    const engine::WorkerSummary& whole = next.workers[heir];
    engine::WorkerSummary& worker = arrivals.workers[heir];
    worker.guests.clear();
    worker.sizes.clear();
    for (size_t at = 0; at < whole.guests.size(); ++at) {
      if (owners.at(whole.guests[at]) != process) {
        worker.guests.push_back(whole.guests[at]);
        whole.sizes.empty() ? void() : worker.sizes.push_back(whole.sizes[at]);
      }
    }
  }
  return arrivals;
}

}  // namespace simclock::cluster
