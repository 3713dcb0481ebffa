#include "engine/plan/forecast.h"

#include <algorithm>

namespace simclock::engine {
namespace {

using Share = GuestPlacement::Share;

// `between(from, to)` is the lookahead between two of `count` parts.
template <class Between>
cost::Coupling coupling_among(size_t count, Between between) {
  std::vector<std::vector<Duration>> inbound(count);
  cost::Coupling coupling;
  for (size_t to = 0; to < count; ++to) {
    for (size_t from = 0; from < count; ++from) {
      if (from != to) {
        coupling.lookahead = std::min(coupling.lookahead, inbound[to].emplace_back(between(from, to)));
      }
    }
  }
  const auto is_near = [&](Duration lookahead) { return lookahead / cost::kNearFactor <= coupling.lookahead; };
  for (const std::vector<Duration>& lookaheads : inbound) {
    coupling.parts = std::max<size_t>(coupling.parts, 1 + std::ranges::count_if(lookaheads, is_near));
  }
  return coupling;
}

}  // namespace

std::vector<double> loads_by_worker(const PlanBasis& basis, const std::vector<PortPlace>& ports) {
  std::vector<double> loads(basis.guests.workers.size());
  for (WorkerId worker = 0; worker < loads.size(); ++worker) {
    for (const GuestId guest : basis.guests.workers[worker].guests) {
      loads[worker] += basis.workload.of_guest_alone(guest);
    }
  }
  for (const PortId port : basis.turns.used_ports()) {
    if (ports[port].worker != kNoWorker) {
      loads[ports[port].worker] += basis.workload.of_port(port);
    }
  }
  return loads;
}

double forecast(const PlanBasis& basis, const std::vector<PortPlace>& ports, const Lookaheads& lookaheads) {
  const auto between_workers = [&](WorkerId from, WorkerId to) {
    return std::min(lookaheads[from][to].from_guests + basis.scenario.window, lookaheads[from][to].from_shared);
  };
  const std::vector<Share>& shares = basis.guests.shares;
  const std::vector<double> loads = loads_by_worker(basis, ports);
  double slowest = 0;
  for (const Share& share : shares) {
    cost::Crew crew = share.crew();
    for (WorkerId worker = share.first_worker; worker < share.end_worker; ++worker) {
      crew.add_worker(loads[worker]);
    }
    const cost::Coupling workers = coupling_among(crew.workers, [&](size_t from, size_t to) {
      return between_workers(share.first_worker + from, share.first_worker + to);
    });
    slowest = std::max(slowest, cost::on_one_host(crew, workers) / share.host.speed);
  }
  const cost::Coupling hosts = coupling_among(shares.size(), [&](size_t sender, size_t receiver) {
    Duration least = kForever;
    for (WorkerId from = shares[sender].first_worker; from < shares[sender].end_worker; ++from) {
      for (WorkerId to = shares[receiver].first_worker; to < shares[receiver].end_worker; ++to) {
        least = std::min(least, between_workers(from, to));
      }
    }
    return least;
  });
  return slowest + cost::between_hosts(hosts, shares.size(), basis.guests.host_round_trip);
}

}  // namespace simclock::engine
