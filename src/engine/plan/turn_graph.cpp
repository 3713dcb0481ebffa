#include "engine/plan/turn_graph.h"

#include <utility>

#include "network/link_history.h"

namespace simclock::engine {
namespace {

using network::Rank;
using network::RouteTable;

// The destinations in [first, end) that one table sends through a port.
struct Carried {
  const RouteTable* table;
  Rank first;
  Rank end;
};

std::vector<std::vector<Carried>> destinations_by_port(const scenario::Scenario& scenario,
                                                       const network::GuestOrder& order,
                                                       const network::Routes& routes) {
  const network::PortNumbering numbering(scenario);
  std::vector<std::vector<Carried>> carried(numbering.count());
  const auto guest_count = static_cast<Rank>(order.guests.size());
  for (const RouteTable& table : routes.tables()) {
    for (Rank rank = 0; rank < guest_count; ++rank) {
      auto& uplink = carried[numbering.uplink(order.guests[rank])];
      uplink.push_back({&table, 0, rank});
      uplink.push_back({&table, rank + 1, guest_count});
    }
    for (scenario::RouterId router = 0; router < scenario.network.routers.size(); ++router) {
      const auto entries = table.entries(router);
      for (size_t at = 0; at + 1 < entries.size(); ++at) {
        for (const PortId port : table.ports(entries[at])) {
          if (!numbering.is_downlink(port)) {
            carried[port].push_back({&table, entries[at].first, entries[at + 1].first});
          }
        }
      }
    }
  }
  return carried;
}

bool lower(Duration& value, Duration offer) { return offer < value && (value = offer, true); }

}  // namespace

TurnGraph::TurnGraph(const scenario::Scenario& scenario, const network::GuestOrder& order,
                     const network::Routes& routes)
    : slack_free_delay_(network::PortNumbering(scenario).count()) {
  find_turns(scenario, order, routes);
  sort_used_ports(scenario);
  measure_distances(scenario);
}

void TurnGraph::find_turns(const scenario::Scenario& scenario, const network::GuestOrder& order,
                           const network::Routes& routes) {
  const network::PortNumbering numbering(scenario);
  const auto carried = destinations_by_port(scenario, order, routes);
  std::vector<PortId> listed_for(port_count(), ~PortId{0});
  first_turn_.push_back(0);
  for (PortId port = 0; port < port_count(); ++port) {
    for (const auto& [table, first, end] : carried[port]) {
      const auto entries = table->entries(numbering.far_router(port));
      auto entry = std::ranges::upper_bound(entries, first, {}, &RouteTable::Entry::first);
      entry -= entry == entries.begin() ? 0 : 1;
      for (; first < end && entry != entries.end() && entry->first < end; ++entry) {
        for (const PortId next : table->ports(*entry)) {
          if (std::exchange(listed_for[next], port) != port) {
            turns_.push_back(next);
          }
        }
      }
    }
    first_turn_.push_back(turns_.size());
  }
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

void TurnGraph::measure_distances(const scenario::Scenario& scenario) {
  const network::PortNumbering numbering(scenario);
  const network::LinkHistory history(scenario);
  from_guests_.assign(port_count(), kForever);
  to_guests_.assign(port_count(), kForever);
  for (const PortId port : used_) {
    slack_free_delay_[port] = history.least_delay(port) - 1ns;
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

}  // namespace simclock::engine
