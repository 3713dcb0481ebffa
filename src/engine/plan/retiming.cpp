// A port's offset lies between longest_lead, where none of a path's latency has been spent on cuts yet, and -to_guests,
// where all of it has. Both distances obey the triangle inequality, and so do their mean, and the larger or the smaller
// of any two offsets that obey it. So no hop has negative slack, as long as what is spent never falls along a route.
// Hops within one class of ports have next to none, and a hop to the next class gains the difference.

#include "engine/plan/retiming.h"

#include "base/error.h"
#include "engine/plan/shared_ports.h"
#include "events/decisions.h"

namespace simclock::engine {
namespace {

// Sharing a port among one host's workers is cheap, so it takes at most this fraction of the gap between hosts.
constexpr int kLocalCutDivisor = 10;

struct WorkerRange {
  WorkerId first = kNoWorker;
  WorkerId last = 0;

  [[nodiscard]] bool is_on_one_host(const GuestPlacement& guests) const {
    return guests.workers[first].host == guests.workers[last].host;
  }

  bool include(WorkerRange other) {
    const WorkerRange before = *this;
    first = std::min(first, other.first);
    last = std::max(last, other.last);
    return first != before.first || last != before.last;
  }
};

void spread_ranges(const TurnGraph& turns, std::vector<WorkerRange>& senders, std::vector<WorkerRange>& receivers) {
  turns.flow_downstream([&](PortId port, PortId next) { return senders[next].include(senders[port]); });
  turns.flow_upstream([&](PortId port, PortId next) { return receivers[port].include(receivers[next]); });
}

// Gives each port its stage and offset, and all but the shared ones their workers.
std::vector<PortPlace> classify_ports(const PlanBasis& basis, Duration first_cut) {
  const auto& [scenario, turns, workload, guests] = basis;
  const network::PortNumbering numbering(scenario);
  std::vector<WorkerRange> senders(turns.port_count());
  std::vector<WorkerRange> receivers(turns.port_count());
  for (WorkerId worker = 0; worker < guests.workers.size(); ++worker) {
    for (const GuestId guest : guests.workers[worker].guests) {
      senders[numbering.uplink(guest)] = receivers[numbering.downlink(guest)] = {worker, worker};
    }
  }
  spread_ranges(turns, senders, receivers);

  const Duration local_cut = std::min({guests.worker_gap / 2, guests.host_gap / kLocalCutDivisor, first_cut});
  std::vector<PortPlace> ports(turns.port_count());
  for (const PortId port : turns.used_ports()) {
    const WorkerRange from = senders[port];
    const WorkerRange to = receivers[port];
    const Duration unspent = turns.longest_lead(port);
    const Duration spent = -turns.to_guests(port);
    const Duration halfway = spent + (unspent - spent) / 2;
    if (to.first == to.last && !numbering.is_uplink(port)) {
      ports[port] = PortPlace{spent, to.first, Stage::kInbound};
    } else if (from.first == from.last) {
      ports[port] = PortPlace{unspent, from.first, Stage::kOutbound};
    } else if (from.is_on_one_host(basis.guests) == to.is_on_one_host(basis.guests)) {
      ports[port].offset = std::max(halfway, unspent - first_cut);
    } else if (from.is_on_one_host(basis.guests)) {
      ports[port].offset = std::max(halfway, unspent - local_cut);
    } else {
      ports[port].offset = std::min(halfway, spent + local_cut);
    }
  }
  return ports;
}

}  // namespace

std::vector<PortPlace> place_ports(const PlanBasis& basis, Duration first_cut) {
  std::vector<PortPlace> ports = classify_ports(basis, first_cut);
  place_shared_ports(basis, ports);
  return ports;
}

// No flight follows a copy, so nearly all of a path's latency is spent on reaching it.
std::vector<PortPlace> place_ports_for_copies(const PlanBasis& basis) {
  std::vector<PortPlace> ports = classify_ports(basis, basis.guests.host_gap);
  for (const PortId port : basis.turns.used_ports()) {
    if (ports[port].stage == Stage::kShared) {
      const Duration spent = -basis.turns.to_guests(port);
      const Duration halfway = spent + (basis.turns.longest_lead(port) - spent) / 2;
      ports[port] = PortPlace{std::min(halfway, spent + basis.guests.host_gap / kLocalCutDivisor), 0};
    }
  }
  return ports;
}

Lookaheads find_lookaheads(const PlanBasis& basis, const std::vector<PortPlace>& ports) {
  const TurnGraph& turns = basis.turns;
  const size_t worker_count = basis.guests.workers.size();
  // News of an exit must reach every worker before the end that it brings, even where no packet goes. The worker that
  // hears it may have let its own guests run a window ahead.
  const Lookahead news{.from_guests =
                           scenario::kEndDelay - basis.scenario.window - events::foresight_of(basis.scenario)};
  std::vector<std::vector<PortId>> ports_of(worker_count);
  for (const PortId port : turns.used_ports()) {
    ports_of[ports[port].worker].push_back(port);
  }
  Lookaheads lookaheads{.of_news = news};
  std::vector<uint32_t> positions(worker_count);  // In the row that is being made, unless left from an earlier one.
  for (const std::vector<PortId>& own_ports : ports_of) {
    Lookaheads::Row& row = lookaheads.from.emplace_back();
    for (const PortId port : own_ports) {
      const PortPlace& from = ports[port];
      for (const PortId next : turns.after(port)) {
        const PortPlace& to = ports[next];
        const Duration hop = slack(turns, ports, port, next);
        ensure(hop > 0ns, "retiming left a hop that takes no time");
        if (from.worker != to.worker || (from.stage != Stage::kInbound && to.stage == Stage::kInbound)) {
          if (positions[to.worker] >= row.size() || row[positions[to.worker]].first != to.worker) {
            positions[to.worker] = row.size();
            row.emplace_back(to.worker, news);
          }
          Lookahead& lookahead = row[positions[to.worker]].second;
          Duration& least = from.stage == Stage::kOutbound ? lookahead.from_guests : lookahead.from_shared;
          least = std::min(least, hop);
        }
      }
    }
    std::ranges::sort(row, {}, &Lookaheads::Row::value_type::first);
  }
  return lookaheads;
}

}  // namespace simclock::engine
