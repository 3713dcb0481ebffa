#pragma once

#include <span>
#include <vector>

#include "network/link_history.h"
#include "network/route_table.h"

namespace simclock::engine {

using network::PortId;

// Which port can follow which, over every route that the run will ever use. A guest stands at its uplink.
class TurnGraph {
 public:
  TurnGraph(const scenario::Scenario& scenario, const network::GuestOrder& order, const network::LinkStates& states,
            const network::RouteTable& routes);
  TurnGraph(const TurnGraph&) = delete;
  TurnGraph& operator=(const TurnGraph&) = delete;

  [[nodiscard]] size_t port_count() const { return slack_free_delay_.size(); }
  // The ports on some route. Each comes before those that follow it, except around cycles.
  [[nodiscard]] const std::vector<PortId>& used_ports() const { return used_; }
  [[nodiscard]] std::span<const PortId> after(PortId port) const { return after_[port]; }
  [[nodiscard]] Duration least_delay(PortId port) const { return slack_free_delay_[port] + 1ns; }

  // The least time from any guest to the port, and from the port to any guest. Each hop counts 1 ns short, so that
  // offsets made from these leave every hop taking some time.
  [[nodiscard]] Duration from_guests(PortId port) const { return from_guests_[port]; }
  [[nodiscard]] Duration to_guests(PortId port) const { return to_guests_[port]; }
  // How far the port may run ahead of the guests: from_guests(), or less for the sake of cues, but never less than
  // -to_guests().
  [[nodiscard]] Duration longest_lead(PortId port) const { return longest_lead_[port]; }

  // Calls `relax(port, next)` for every turn, downstream or upstream, until a whole sweep returns false.
  template <class Relax>
  void flow_downstream(Relax relax) const {
    sweep(used_.begin(), used_.end(), relax);
  }
  template <class Relax>
  void flow_upstream(Relax relax) const {
    sweep(used_.rbegin(), used_.rend(), relax);
  }

 private:
  template <class Iterator, class Relax>
  void sweep(Iterator first, Iterator last, Relax relax) const {
    bool changed = true;
    do {
      changed = false;
      for (auto port = first; port != last; ++port) {
        for (const PortId next : after(*port)) {
          changed |= relax(*port, next);
        }
      }
    } while (changed && has_cycle_);
  }

  void find_turns(const scenario::Scenario& scenario, const network::GuestOrder& order,
                  const network::RouteTable& routes);
  void sort_used_ports(const scenario::Scenario& scenario);
  void measure_distances(const network::LinkHistory& history);
  void limit_leads(const network::LinkHistory& history, Duration foresight, Duration routing_lag);

  std::vector<std::vector<PortId>> turns_;  // Of each group of routers.
  std::vector<std::span<const PortId>> after_;
  std::vector<PortId> used_;
  bool has_cycle_ = false;
  std::vector<Duration> slack_free_delay_;
  std::vector<Duration> from_guests_;
  std::vector<Duration> to_guests_;
  std::vector<Duration> longest_lead_;
};

}  // namespace simclock::engine
