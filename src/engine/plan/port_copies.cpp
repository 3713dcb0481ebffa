#include "engine/plan/port_copies.h"

#include <algorithm>
#include <utility>

namespace simclock::engine {
namespace {

// A copier is the last of its host's workers.
WorkerId copier_beside(WorkerId worker, const std::vector<WorkerId>& copiers) {
  return *std::ranges::lower_bound(copiers, worker);
}

}  // namespace

std::vector<WorkerId> add_copiers(GuestPlacement& guests, std::vector<PortPlace>& ports) {
  std::vector<WorkerSummary> before = std::exchange(guests.workers, {});
  std::vector<WorkerId> new_id(before.size());
  std::vector<WorkerId> copiers;
  for (GuestPlacement::Share& share : guests.shares) {
    for (WorkerId old = std::exchange(share.first_worker, guests.workers.size()); old < share.end_worker; ++old) {
      if (!before[old].guests.empty()) {
        new_id[old] = guests.workers.size();
        guests.workers.push_back(std::move(before[old]));
      }
    }
    copiers.push_back(guests.workers.size());
    guests.workers.push_back({.host = share.host.index, .host_cores = share.host.cores});
    share.end_worker = guests.workers.size();
  }
  for (PortPlace& port : ports) {
    if (port.worker != kNoWorker) {
      port.worker = port.stage == Stage::kShared ? copiers.front() : new_id[port.worker];
    }
  }
  return copiers;
}

void extend_to_copiers(Lookaheads& lookaheads, const GuestPlacement& guests, const std::vector<WorkerId>& copiers) {
  for (const auto& [to, lookahead] : std::exchange(lookaheads.from[copiers.front()], {})) {
    lookaheads.from[copier_beside(to, copiers)].emplace_back(to, lookahead);
  }
  for (WorkerId from = 0; from < guests.workers.size(); ++from) {
    if (lookaheads.carries_packets(from, copiers.front())) {
      const Lookahead lookahead = lookaheads.between(from, copiers.front());
      for (const WorkerId copier : std::span(copiers).subspan(1)) {
        lookaheads.from[from].emplace_back(copier, lookahead);
      }
      std::ranges::sort(lookaheads.from[from], {}, &Lookaheads::Row::value_type::first);
    }
  }
}

PortCopies describe_copies(const GuestPlacement& guests, const network::GuestOrder& order,
                           const std::vector<WorkerId>& copiers) {
  PortCopies copies{copiers, std::vector<WorkerId>(copiers.empty() ? 0 : order.guests.size())};
  for (WorkerId worker = 0; !copiers.empty() && worker < guests.workers.size(); ++worker) {
    for (const GuestId guest : guests.workers[worker].guests) {
      copies.copier_by_rank[order.ranks[guest]] = copier_beside(worker, copiers);
    }
  }
  return copies;
}

}  // namespace simclock::engine
