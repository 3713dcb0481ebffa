#include "engine/plan/turn_graph.h"

#include <map>
#include <utility>

#include "base/parallel.h"

namespace simclock::engine {
namespace {

using network::Rank;
using network::RouteTable;

constexpr size_t kPortsWorthAThread = 10'000;
constexpr size_t kGroupsAThread = 4;

// The destinations that a port carries in some state.
struct Carried {
  Rank first;
  Rank end;
};

// Lists the turns after some of the ports.
class TurnFinder {
 public:
  TurnFinder(const scenario::Scenario& scenario, const RouteTable& routes)
      : numbering_(scenario),
        routes_(routes),
        port_listed_for_(numbering_.count(), kNoPort),
        set_listed_for_(routes.sets().count(), kNoPort) {}

  void add_router(scenario::RouterId router, std::span<const GuestId> guests) {
    std::map<PortId, std::vector<Carried>> carried;
    for (const GuestId guest : guests) {
      carried[numbering_.downlink(guest)];
    }
    const auto versions = routes_.versions(router);
    for (const auto& [state, entries] : versions) {
      for (size_t entry = 0; entry + 1 < entries.size(); ++entry) {
        for (const PortId port : routes_.ports(entries[entry])) {
          carried[port].push_back({entries[entry].first, entries[entry + 1].first});
        }
      }
    }
    if (!guests.empty()) {
      add_uplinks(carried);
    }
    for (auto& [port, all] : carried) {
      if (!numbering_.is_downlink(port)) {
        add_port(port, versions.size() > 1 ? joined_over_states(std::move(all)) : all);
      }
    }
  }

  // The turns are moved to `storage`, and `after` is pointed at them.
  void finish(std::vector<PortId>& storage, std::vector<std::span<const PortId>>& after) && {
    storage = std::move(turns_);
    for (const auto& [port, first, end] : places_) {
      after[port] = std::span(storage).subspan(first, end - first);
    }
  }

 private:
  static constexpr PortId kNoPort = ~PortId{0};

  // A version mostly repeats the one before.
  static std::vector<Carried> joined_over_states(std::vector<Carried> all) {
    std::ranges::sort(all, {}, &Carried::first);
    std::vector<Carried> joined;
    for (const Carried& one : all) {
      if (!joined.empty() && joined.back().end >= one.first) {
        joined.back().end = std::max(joined.back().end, one.end);
      } else {
        joined.push_back(one);
      }
    }
    return joined;
  }

  // An uplink leads to all of its router's ports but its own guest's. They are listed twice over, so that each uplink's
  // are a stretch of that one list, and a router's guests do not take memory by the square of their number.
  void add_uplinks(const std::map<PortId, std::vector<Carried>>& ports) {
    const size_t first = turns_.size();
    for (int round = 0; round < 2; ++round) {
      for (const auto& each : ports) {
        turns_.push_back(each.first);
      }
    }
    for (size_t own = first; own < first + ports.size(); ++own) {
      if (numbering_.is_downlink(turns_[own])) {
        places_.emplace_back(numbering_.uplink(numbering_.guest_of(turns_[own])), own + 1, own + ports.size());
      }
    }
  }

  // The state may change while a packet crosses the port, so any of the far router's versions may send it on.
  void add_port(PortId port, const std::vector<Carried>& all) {
    const size_t first = turns_.size();
    const auto versions = routes_.versions(numbering_.far_router(port));
    for (const Carried& carried : all) {
      for (const auto& version : carried.first < carried.end ? versions : versions.first(0)) {
        const auto entries = network::holding_from(std::span(version.entries), carried.first);
        for (auto entry = entries.begin(); entry->first < carried.end; ++entry) {
          add_turns(port, *entry);
        }
      }
    }
    places_.emplace_back(port, first, turns_.size());
  }

  void add_turns(PortId port, const RouteTable::Entry& entry) {
    if (network::ChoiceSets::is_one_port(entry.choices) ||
        std::exchange(set_listed_for_[entry.choices - network::ChoiceSets::kNone], port) != port) {
      for (const PortId next : routes_.ports(entry)) {
        if (std::exchange(port_listed_for_[next], port) != port) {
          turns_.push_back(next);
        }
      }
    }
  }

  network::PortNumbering numbering_;
  const RouteTable& routes_;
  std::vector<PortId> port_listed_for_;
  std::vector<PortId> set_listed_for_;
  std::vector<PortId> turns_;
  std::vector<std::tuple<PortId, size_t, size_t>> places_;  // Where each port's turns begin and end.
};

bool lower(Duration& value, Duration offer) { return offer < value && (value = offer, true); }

}  // namespace

TurnGraph::TurnGraph(const scenario::Scenario& scenario, const network::GuestOrder& order,
                     const network::LinkStates& states, const network::RouteTable& routes)
    : slack_free_delay_(network::PortNumbering(scenario).count()) {
  find_turns(scenario, order, routes);
  sort_used_ports(scenario);
  const network::LinkHistory history(scenario);
  measure_distances(history);
  limit_leads(history, events::foresight_of(scenario), states.has_cues() ? scenario.network.routing_lag() : kForever);
}

void TurnGraph::find_turns(const scenario::Scenario& scenario, const network::GuestOrder& order,
                           const network::RouteTable& routes) {
  const size_t threads = std::min(1 + port_count() / kPortsWorthAThread, core_count());
  const size_t routers = scenario.network.routers.size();
  std::vector<std::vector<GuestId>> guests_by_router(routers);
  for (const GuestId guest : order.guests) {
    guests_by_router[scenario.guests[guest].router].push_back(guest);
  }
  turns_.resize(threads * kGroupsAThread);
  after_.resize(port_count());
  compute_in_parallel(turns_.size(), threads, [&](size_t group) {
    const auto start = [&](size_t count, size_t of) { return count * of / turns_.size(); };
    TurnFinder finder(scenario, routes);
    for (scenario::RouterId router = start(routers, group); router < start(routers, group + 1); ++router) {
      finder.add_router(router, guests_by_router[router]);
    }
    std::move(finder).finish(turns_[group], after_);
  });
}

// The reverse of the order in which a depth-first search from the guests leaves the ports.
void TurnGraph::sort_used_ports(const scenario::Scenario& scenario) {
  enum class Mark : uint8_t { kNew, kOpen, kDone };
  std::vector<Mark> marks(port_count(), Mark::kNew);
  std::vector<std::pair<PortId, std::span<const PortId>>> path;
  const auto enter = [&](PortId port) {
    marks[port] = Mark::kOpen;
    path.emplace_back(port, after(port));
  };
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    enter(network::PortNumbering(scenario).uplink(guest));
    while (!path.empty()) {
      auto& [port, left] = path.back();
      if (left.empty()) {
        marks[port] = Mark::kDone;
        used_.push_back(port);
        path.pop_back();
        continue;
      }
      const PortId next = left.front();
      left = left.subspan(1);
      has_cycle_ |= marks[next] == Mark::kOpen;
      if (marks[next] == Mark::kNew) {
        enter(next);
      }
    }
  }
  std::ranges::reverse(used_);
}

void TurnGraph::measure_distances(const network::LinkHistory& history) {
  const network::PortNumbering& numbering = history.numbering();
  from_guests_.assign(port_count(), kForever);
  to_guests_.assign(port_count(), kForever);
  for (const PortId port : used_) {
    slack_free_delay_[port] = history.least_notice(port) - 1ns;
    if (numbering.is_uplink(port)) {
      from_guests_[port] = 0ns;
    } else if (numbering.is_downlink(port)) {
      to_guests_[port] = slack_free_delay_[port];
    }
  }
  flow_downstream([&](PortId port, PortId next) {
    return lower(from_guests_[next], from_guests_[port] + slack_free_delay_[port]);
  });
  flow_upstream(
      [&](PortId port, PortId next) { return lower(to_guests_[port], slack_free_delay_[port] + to_guests_[next]); });
}

// A worker knows the cues up to `foresight` past its own clock. A port needs those up to its instant if they change it,
// and those up to `routing_lag` before a packet's arrival to find its way on.
void TurnGraph::limit_leads(const network::LinkHistory& history, Duration foresight, Duration routing_lag) {
  longest_lead_ = from_guests_;
  bool is_limited = false;
  for (const PortId port : used_) {
    is_limited |= history.hears_cues(port) && lower(longest_lead_[port], foresight);
    is_limited |= lower(longest_lead_[port], foresight + routing_lag - least_delay(port));
  }
  if (is_limited) {
    flow_downstream([&](PortId port, PortId next) {
      return lower(longest_lead_[next], longest_lead_[port] + slack_free_delay_[port]);
    });
  }
}

}  // namespace simclock::engine
