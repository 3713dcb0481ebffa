#include "engine/plan/forecast.h"

#include <algorithm>
#include <map>

#include "engine/plan/port_workers.h"

namespace simclock::engine {
namespace {

using Share = GuestPlacement::Share;

// Gathers the lookaheads between some workers or hosts.
class Parts {
 public:
  Parts(size_t count, Duration of_news) : inbound_(count), of_news_(of_news) {}

  void add(size_t from, size_t to, Duration lookahead) {
    if (from != to) {
      Duration& least = inbound_[to].try_emplace(from, lookahead).first->second;
      least = std::min(least, lookahead);
      least_ = std::min(least_, lookahead);
    }
  }

  [[nodiscard]] cost::Coupling coupling() const {
    const auto is_near = [&](Duration lookahead) { return lookahead / cost::kNearFactor <= least_; };
    size_t parts = is_near(of_news_) ? inbound_.size() : 1;
    for (const auto& senders : inbound_) {
      parts = std::max<size_t>(parts, 1 + std::ranges::count_if(senders, is_near, &Senders::value_type::second));
    }
    return inbound_.size() > 1 ? cost::Coupling{least_, parts} : cost::Coupling{};
  }

 private:
  using Senders = std::map<size_t, Duration>;

  std::vector<Senders> inbound_;
  Duration of_news_;
  Duration least_ = of_news_;
};

// Hosts that share a memory keep step as one host's workers do.
std::vector<Share> shares_by_memory(const GuestPlacement& guests) {
  if (!guests.shares_memory || guests.shares.size() == 1) {
    return guests.shares;
  }
  Share all{.host = guests.shares.front().host, .end_worker = guests.shares.back().end_worker};
  for (const Share& share : std::span(guests.shares).subspan(1)) {
    all.host.cores += share.host.cores;
    all.host.quiet_cores += share.host.quiet_cores;
    all.host.speed = std::min(all.host.speed, share.host.speed);
  }
  return {all};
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
  const Duration window = basis.scenario.window;
  const Duration of_news = lookaheads.of_news.least() + window;
  const std::vector<bool> has_shared_ports = have_shared_ports(basis.guests.workers.size(), ports);
  // A worker without shared ports waits for others' only once in a window, for a message there and one back.
  const auto with_window = [&](const Lookahead& lookahead, WorkerId to) {
    return std::min(lookahead.from_guests + window, lookahead.from_shared + (has_shared_ports[to] ? 0ns : window / 2));
  };
  const std::vector<Share> shares = shares_by_memory(basis.guests);
  const auto share_of = [&](WorkerId worker) {
    return std::ranges::upper_bound(shares, worker, {}, &Share::end_worker) - shares.begin();
  };
  const std::vector<double> loads = loads_by_worker(basis, ports);
  double slowest = 0;
  Parts hosts(shares.size(), of_news);
  for (const Share& share : shares) {
    cost::Crew crew = share.crew();
    Parts workers(share.end_worker - share.first_worker, of_news);
    for (WorkerId from = share.first_worker; from < share.end_worker; ++from) {
      crew.add_worker(loads[from]);
      for (const auto& [to, lookahead] : lookaheads.from[from]) {
        if (share_of(from) == share_of(to)) {
          // A worker without guests is never busy for long, so the guests' workers have both of its hops as lookahead.
          const int hops = basis.guests.workers[from].guests.empty() || basis.guests.workers[to].guests.empty() ? 2 : 1;
          workers.add(from - share.first_worker, to - share.first_worker,
                      std::max(with_window(lookahead, to), hops * lookahead.least()));
        } else {
          hosts.add(share_of(from), share_of(to), with_window(lookahead, to));
        }
      }
    }
    slowest = std::max(slowest, cost::on_one_host(crew, workers.coupling()) / share.host.speed);
  }
  return slowest + cost::between_hosts(hosts.coupling(), shares.size(), basis.guests.host_round_trip);
}

}  // namespace simclock::engine
